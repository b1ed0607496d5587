# The commit waits for the wrong tasks

**Found** by a model, testing the real system (spring/07). With `CallerRunsPolicy` it overtook a running task. It also waited for a queued `NOT_SUPPORTED` task (spring/11).

**Cause.** An independent `@Async` method ended all work of its thread when it started.

**Fix.** Such a method registers no work at its submission.

**Test.** `ExecutorMatrixTest.independentTaskOnSaturatedPoolDoesNotEndTheEnclosingTask` and `commitDoesNotWaitForQueuedIndependentOrCancelledTasks`
