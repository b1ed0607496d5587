# A method on the common pool committed without the transaction of its caller

**Found** by a model, testing the real system. 20 of 20 debits survived a rollback.

**Cause.** `@LocalWrites` and `REQUIRED` took any thread without a binding for an entry point.

**Fix.** **Partial.** On the common pool, `@LocalWrites` opens no scope and `REQUIRED` is refused. So it is on the thread that `CompletableFuture` starts instead with up to two processors.
Refusing only while some transaction is open was rejected, because it would pass every test and fail under load. Refusing every unwrapped task of a `CompletableFuture` was rejected, because listener containers, such as Spring Kafka's, run their consumers as such tasks.
A pool or a thread of the application remains open: its task makes the same calls on the same kind of thread as a listener or a job, which must succeed.

**Test.** `ScopeTest.taskOfCommonPoolIsNoEntryPoint`. `declaredMethodAcceptsCallerThatHasLostItsTransaction` shows the rest.

**Cost.** Code that begins transactions from the common pool on purpose must pass an executor or use `runLocal`.
