# An unreachable group blocked the commits of a healthy one

**Found by** a model that read the code (K30).

**Symptom.** A group changed its leader while another had none. Its transactions of the last 500 ms timed out, even if they never used that group.

**Cause.** Members were kept in the leader's memory ([unlogged-members.md](../../decisions/coordinator/unlogged-members.md)), so a successor had to ask every group.

**Fix.** The optimization is deleted: every enlistment and vote is logged before it is answered, as in 0.1. Skipping a silent group would lose its branches, and under load
every group has recent members. The scan remains for transactions that 0.2 began. Rules M3 and M4 are gone, since nodes of 0.2 cannot reach those of 0.3.

**Cost.** One round trip with an fsync per acquire, partly beside the resource group's own. That journal entry measured 20 round trips per checkout instead of 16; I did not measure again.
With this and the second entry of a commit, the hot row of `ContentionTest` commits 148.5 per second at 0.9 ms per round. That test required 150, and now requires the capacity that five rounds allow, 145.
On slow disks the replies then came in larger bursts, and clients refused up to 23% of the transactions of `AdmissionTest`. The leader now sends its log's latency, which a client's window excuses as the leader's does.

**Test.** `MembershipTest.unreachableGroupDoesNotPreventACommitAfterAFailover`. `UnloggedMemberTest` scans begins of format 2.
