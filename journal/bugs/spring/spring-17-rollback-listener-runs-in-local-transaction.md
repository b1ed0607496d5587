# Listeners run inside a rolled-back local transaction

**Found** by a model, testing the real system (spring/17). Their save was lost, or the wrong listener ran.

**Cause.** Only a local commit deferred the synchronizations.

**Fix.** A rollback defers them too. After a read-only one they follow the global outcome.

**Test.** `LocalTransactionTest.callbackOfLocalRollbackSavesInItsOwnTransaction` and `callbacksOfRollbackWithoutWritesFollowTheGlobalCommit`
