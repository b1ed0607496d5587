# An executor's wrapper hid the future of its task

**Found** by a model, testing the real system. On Spring Security's executors, and on a pool whose `execute` wraps the task, a step of `supplyAsync` threw or timed out after its write. The step and its fallback both committed.

**Cause.** The starter got the wrapper, which has no future, and took it for a task of `execute`. The JDK's task inside it catches the exception.

**Fix.** **Partial.** `TaskFutures` follows a wrapper's only `Runnable` field, if it is final, through up to four wrappers. It accepts only a task of `CompletableFuture`, which no code but an executor gets. A captured `FutureTask` may be one that the wrapper never runs.

**Open.** The task cannot be replaced in a final field, so it has no probe, and a timed `get` is missed if the task ends during the fallback. The wrapper of `ExecutorCompletionService` has no accessible field.

**Test.** `WrappedTaskTest`. `exceptionInACompletionServiceRollsBack` is expected to fail.

**Cost.** One lookup by class for each task in a transaction. On these executors too, a writing task whose future is incomplete at the return now rolls back.
