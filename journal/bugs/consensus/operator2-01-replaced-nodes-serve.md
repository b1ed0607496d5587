# Replaced nodes formed a second cluster

Found by a model, testing.

**Symptom.** After a forced recovery and `node replace`, the two old nodes started again, elected leaders and granted locks on rows that the real cluster also granted.

**Cause.** A replica learned of a new epoch only from a Raft message. Removed nodes were refused before any, and nobody sends to a replica that is no member.

**Fix.** The refusal says that the node was removed. It stores that, archives its replicas and refuses discovery. A replica that sees a route of a higher term without itself asks that leader.

**What remains.** Old nodes that reach no node of the recovered cluster have the same input as a majority that lost its third member, which must serve. The manual says to keep them stopped.
`ForcedRecoveryTest.oldMajorityDoesNotServeAfterARecoveryThatItCannotReach` is expected to fail.

**Tests.** `OfflineRecoveryTest.replacedNodesStopServingAfterRecovery`, `replicasOutsideOfRecoveredGroupStopServing`.
