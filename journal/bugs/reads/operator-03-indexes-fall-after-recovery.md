# A forced recovery lowered checkpoints and read positions

Found by models, testing: operator/03 and core/05.

**Symptom.** After a restore of the nodes, checkpoints stopped rising, so a database backup that lacked 40 commits was accepted. A read of an undone write was valid once the new log had passed its position.

**Cause.** Both values are log indexes, and a recovery continues from the survivor's shorter log.

**Fix.** `GroupState` adds an offset to Raft's indexes. A recovery's term is a time in milliseconds, and the index jumps to 32 times that, above every lost one. Reads from before the jump are stale.
A database that is ahead anyway is refused, and `rebind` logs an offset for its checkpoints. An epoch in each read and a stored checkpoint in each report would have changed the client's API twice for one cause.

**Limit.** The jump assumes fewer than 32,000 entries per second in a group, averaged over the time between two recoveries.

**Tests.** `DatabaseBindingTest.checkpointsExceedLostOnesAfterRecoveryOrRebind`, `ReadValidationTest.readFromBeforeForcedRecoveryStaysStale`.
