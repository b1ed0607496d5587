# The commit did not wait for the tasks of `TransactionContext.wrapExecutor`

**Found** by a model, testing the real system. 10 of 10 orders committed without their invoice.

**Cause.** Only the starter's executors registered their tasks, and only the annotation waited.

**Fix.** `PendingWork` belongs to the client. Every wrapper creates a `BoundTask`, and `commit`, `commitAsync` and `createReceipt` wait. A task that commits skips itself and the tasks that may be waiting for it.

**Test.** `LostResultTest.commitWaitsForTaskWithoutConsumer`, `clientsCommitWaitsForTask` and `taskThatCommitsDoesNotWaitForItself`

**Cost.** A task of `wrap` that never runs now holds its transaction until the timeout.
