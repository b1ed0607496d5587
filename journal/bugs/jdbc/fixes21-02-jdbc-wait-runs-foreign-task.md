# The waits of the wrapper and the starter ran other tasks

**Found by** a model, testing the fix of [core6/01](core6-01-blocking-call-runs-foreign-task.md) on the real system (fixes21/02).

**Symptom.** A parallel stream ran one transaction for each order, and each started an unwrapped audit task. Over 100 of 200 audit inserts were refused, and over 60 of 100 commits rolled back, although the application joined no future.

**Cause.** Only the client library waited through `FutureWaits`. `PendingUndo` still called `CompletableFuture.get`, which runs the queued tasks of a `ForkJoinPool` worker.

**Fix.** Since 7c7cecfc, `PendingUndo`, `OverlappedAcquire`, `HotDebit`, `ObservedResult` and `ClusterProbe` use `FutureWaits` too.

**Test.** `NettyRuntimeTest.blockingCallRunsNoQueuedTaskOfItsForkJoinWorker` covers `FutureWaits`. These five callers have no test of their own; the find's script passes (`journal/testing/testing-fixes24.md`).
