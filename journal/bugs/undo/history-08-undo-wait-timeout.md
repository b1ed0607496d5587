# After 10 s a thread read its own rolled-back write

**Found by** a model, testing the real system.

**Symptom.** With the undo delayed by DDL, the read returned the rolled-back value without an error.

**Cause.** The wait ignored its result and any failure, and was not repeated.

**Fix.** The query fails with 40001, and so do later ones until the undo. Only queries whose keys match the transaction's locks and marks do, or a parked undo would disable a pooled thread. While the cluster is unavailable, such local queries of that thread fail, where they used to succeed.

**Test.** `ReadAfterRollbackTest.readFailsUntilEveryRollbackOfItsThreadIsUndone`.
