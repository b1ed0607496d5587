# A commit was saved after its timeout

**Found by** a model that read the code (K60).

**Symptom.** A commit request that was appended before the deadline committed, however much later it reached a majority.

**Cause.** R12 compared the time of the append.

**Fix.** The deciding entry only makes the transaction `COMMITTING`. The leader that applies it, or a successor, appends a second entry, and the transaction commits only if that is stamped
before the deadline. A leader applies only what a majority has synced, so the stamp proves the promise. Replies, queries and orders follow the second entry. Entries of formats 1 and 2 commit at once, as before.

**Cost.** One consensus round and 8 log bytes per commit, during which its locks stay held. An outage of over 3 s can now roll back a commit that had to wait for a vote, and a restart of a majority rolls back a `COMMITTING` transaction.

The extra entry made `AdmissionTest.slowDisksCauseNoRefusal` fail for two seeds. Counting it in `CompletionMeter` was not enough: begins arrived just before each write, and measured 35 ms on a disk of 200 ms.
A client's delay is now excused by the slowest recent entry of any kind.

**What is impossible.** The converse: that every decision which a majority synced in time commits. Take two runs in which a follower's sync ends just before and just after the deadline, and
all nodes then lose power. The disks are equal, so recovery gives both one outcome, and the second must roll back. For the same reason no protocol can require its *last* entry to be synced in time: a
client may have been told of the commit in the first run, so the second must commit too. So the second entry, which adds no choice of any client, and the reply may be late.

**Tests.** `DecisionTest.commitCountsOnlyIfAMajoritySavesItBeforeTheTimeout` and `successorFinishesASavedCommitOnlyBeforeTheTimeout`. The invariant `CommitPrecedesDeadline` now uses the time at which the
request's entry was first applied; without the fix it fails 1 of the first 150 seeds.
