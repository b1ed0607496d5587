# A blocking call ran other tasks inside the caller's transaction

**Found by** a model, testing the real system (core6/01).

**Symptom.** A parallel stream ran one transaction per order, and each started an unwrapped audit task. Of 200 confirmed audit inserts, over 70 were deleted by the undo of a transaction.

**Cause.** On a worker of a `ForkJoinPool`, `CompletableFuture.get` and `join` run that worker's queued asynchronous tasks, which see its thread-local context.

**Fix.** The library waits through `FutureWaits`, which blocks such a worker on a latch. It cannot change the application's own `join`, so a task that runs there counts as a dependent stage: its write or call is refused.

**A gap of that fix,** which a model found on the real system (fixes21/01): a worker that waits for a `ForkJoinTask` steals tasks too. Those now count as well (`taskThatAWorkerStealsWhileItJoinsATaskCannotWrite`).
The awaited task itself, and the caller's part of its own parallel stream, keep the context.

**Rejected without a run.** Hiding the context from such a task: it would still see the framework's bound connection. Overriding `defaultExecutor`: JDK 25 uses the worker's own pool.

**Cost.** A transaction that joins its own futures on such a worker can roll back for another task's write. The detection depends on the name of a JDK method, which the test checks.

**Why that rollback stays.** A task of the JDK does not record who submitted it. An unrelated task and the transaction's own unwrapped one thus reach the library with the same thread, context and stack.
The write of the latter must not commit alone, and its transaction must not commit without it, so both are treated that way. `TransactionContextTest.unrelatedTaskThatAJoiningWorkerRunsCanWrite` is expected to fail.

**Tests.** `NettyRuntimeTest.blockingCallRunsNoQueuedTaskOfItsForkJoinWorker`, `TransactionContextTest.taskThatAJoiningWorkerRunsCanWriteOnlyIfItIsWrapped`.
