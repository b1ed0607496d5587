# A `NESTED` rollback keeps its remote write

**Found** by a model, testing the real system (spring/14). A debit committed without its purchase.

**Cause.** Spring rolls back to a savepoint without calling the transaction manager.

**Fix.** `SavepointObserver` rolls back globally if a call, task or branch followed the savepoint, also one that only read.

**Test.** `InitiatorOutcomeTest.nestedRollbackRollsBackGloballyOnlyAfterAnotherEffect`
