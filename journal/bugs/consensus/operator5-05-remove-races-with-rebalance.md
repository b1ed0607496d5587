# `node remove` succeeded while `node rebalance` made that node a voter

**Found by.** A model, testing the real system (operator5/05).

**Symptom.** A rebalance that started about a second before a removal ended left the removed node as a voter. With three replicas the group
survived no further failure, and another rebalance changed nothing. With one replica it never had a leader again.

**Cause.** The removal checks each group and then forgets the node. In between, the drained node is the emptiest, so a rebalance gave it replicas of
groups that were already checked. Plans also counted a forgotten node as a member.

**Fix.** Before its check, the removal fences the node at every reachable node, which then refuses `AddReplica` for it. The fence is in memory and
lasts 2 minutes, so an abandoned removal needs no cleanup. The removal renews it every 64 groups and at the end, and repeats its check if a node
lacked it, as after a restart. Plans replace members that the cluster has forgotten.

**Rejected.** A stored "draining" flag in the node list would outlive an abandoned removal, and gossip would not bring it to an unreachable node either.

**Cost.** Two more rounds to all nodes.

**Regression.** A model found (fixes16/01) that the refused removal of an unknown id fenced it, so that `node add` failed for 2 minutes. Only a listed node is
fenced now (`#refusedRemovalOfAnUnknownNodeDoesNotPreventItsAddition`).

**Test.** `MembershipTest#nodeGetsNoReplicaBetweenTheLastCheckOfAGroupAndItsRemoval`, `#rebalanceReplacesAVoterThatTheClusterHasForgotten`.

**A paused command.** A model that read the fix saw that the fence is a lease which only the command checked. After a pause of 2 minutes before `ForgetNode`, the race remained.
The recipient now refuses that request unless the same command has renewed its fence within 45 s, and a renewal counts only within that time too.
Two pauses, within the last round of renewals and after it, thus leave every other node 30 s of its fence to learn of the removal. A command that finds a fence missing also drains the node again.
The cost is that a restart of the recipient at that moment fails the command, which can be repeated.

Checking the members in the recipient's routes was rejected without a run: they are gossip, and can lack the latest addition.
A leader that is cut off from the command, or from the recipient for those 30 s, still has no fence; an [exclusion](removal-misses-unreachable-leader.md) covers that.

On real processes, with the command stopped for 123 s at that request, the removed node stayed a voter of six groups before the fix; now the command fails, and its repetition succeeds.
In one run of two concurrent removals, one timed out without removing its node, and succeeded when repeated.

Tests: `NodeFencesTest` and `MembershipTest#lastRequestOfARemovalIsRefusedAfterARebalanceHasUsedTheNode`.
