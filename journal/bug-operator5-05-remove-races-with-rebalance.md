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

**Cost.** Two more rounds to all nodes. The fence is a lease: it does not cover a command that is paused between its last renewal and the next request.

**Regression.** A model found (fixes16/01) that the refused removal of an unknown id fenced it, so that `node add` failed for 2 minutes. Only a listed node is
fenced now (`#refusedRemovalOfAnUnknownNodeDoesNotPreventItsAddition`).

**Test.** `MembershipTest#nodeGetsNoReplicaBetweenTheLastCheckOfAGroupAndItsRemoval`, `#rebalanceReplacesAVoterThatTheClusterHasForgotten`.

**Open.** A node accepts `ForgetNode` for a voter, so a removal that is paused for over 2 minutes before that request still races with a rebalance. Expected to fail:
`MembershipTest#lastRequestOfARemovalIsRefusedAfterARebalanceHasUsedTheNode`. It sends that request itself; no test pauses the command. A fix must also change
`#rebalanceReplacesAVoterThatTheClusterHasForgotten`, which uses the request for its setup.
