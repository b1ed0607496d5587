# Client connections stopped every node

**Found by** a model that tested the real system (raft/07).

**Symptom.** All nodes exited with "Too many open files".

**Cause.** Connection limits ignored the descriptor limit, and the manual counted one connection per group instead of one per replica.

**Fix.** `ConnectionLimits` derives the limits from the free descriptors.

**Test.** `ClusterCommandsTest.connectionsLeaveFileDescriptorsForStorage`.
