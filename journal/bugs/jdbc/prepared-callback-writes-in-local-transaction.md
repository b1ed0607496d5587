# A future's callback wrote in the completing thread's local transaction

**Found by** a model, testing release 0.4.

**Symptom.** In prepared mode, the write committed with that thread's job, and survived the global rollback.

**Cause.** The scope was tested only when a local transaction began.

**Fix.** `WriteScopes` moved to the core, and both modes call it for each write.

**Tests.** `FailureConformanceTest#callbackCannotWriteInLocalTransactionOfCompletingThread`.

**Cost.** One inspection of the stack per local write, as in undo mode.
