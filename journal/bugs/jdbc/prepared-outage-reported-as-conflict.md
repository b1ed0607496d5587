# Prepared mode reported a timeout or an outage as a conflict

**Found by** a model, testing release 0.4.

**Symptom.** Both gave SQLSTATE 40001, which callers repeat at once.

**Cause.** Every rollback had that constant.

**Fix.** `CoordinatorErrors` moved to the core, and both modes use it. Only a wait that has timed out gives 40001.

**Tests.** `FailureConformanceTest#writeInRolledBackTransactionIsNoConflict`.
