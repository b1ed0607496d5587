# A rejected or dropped task made the commit wait until its timeout

**Found** by a model, reading the code. Tests reproduced it for `SimpleAsyncTaskExecutor` and `ConcurrentTaskExecutor`. After a `ThreadPoolTaskExecutor`'s shutdown, the `Future` of a queued `@Async` method also stayed incomplete, even outside a transaction.

**Cause.** An executor's decorator begins the task's work, and gets no notice of a later rejection. A shutdown cancels only futures, and the starter's wrappers hid the caller's future.

**Fix.** The bean's proxy and `PropagatedTask.submitTo` note the task that the decorator creates during their call, and end it if the call throws. A pool's queue holds a `QueuedTask`, whose cancellation cancels the futures that it wraps and rolls the transaction back.
An executor without a proxy, called directly, stays open. So does a queued task of `CompletableFuture`, whose future Spring's own shutdown does not complete either.

**Test.** `ExecutorMatrixTest.commitDoesNotWaitForRejectedTask` and `shutdownCancelsTheFuturesOfQueuedAsyncMethods`

**Cost.** Two small objects for each task. A rejection handler that cancels the task rolls its transaction back at once.
