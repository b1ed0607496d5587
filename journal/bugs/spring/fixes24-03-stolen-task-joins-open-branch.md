# A stolen task wrote in its worker's open branch

**Found by** a model, testing the real system (fixes24/03).

**Symptom.** A `ForkJoinPool` worker joined tasks inside a Spring local transaction that had written. The rollback removed 2 to 13 of 400 confirmed inserts of unrelated tasks.

**Cause.** The task gets the thread's bound connection, and the check of [core6/01](../jdbc/core6-01-blocking-call-runs-foreign-task.md) ran only when a branch opened.

**Fix.** `LocalTransaction.runStep` repeats the check before each write. That costs one walk of the stack for each write in a global transaction.

**Test.** `KnownIssueTest.queuedTaskDoesNotWriteInTheOpenBranchOfItsWorker` of the starter.
