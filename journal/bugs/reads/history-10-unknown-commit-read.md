# After a lost commit reply a thread read its own rolled-back write

**Found by** a model, testing the real system.

**Symptom.** The handler saved the rolled-back debit in 39 of 40 trials.

**Cause.** Only a PREPARED vote recorded that there was an undo to wait for.

**Fix.** An unknown local commit records its locks too. Combined debits take the same path.

**Test.** `ReadAfterRollbackTest.readWaitsForBranchWhoseCommitResultIsUnknown`.
