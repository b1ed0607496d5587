# An executor's wrapper hid the future of its task

**Found** by a model, testing the real system. On Spring Security's executors, and on a pool whose `execute` wraps the task, a step of `supplyAsync` threw or timed out after its write. The step and its fallback both committed.

**Cause.** The starter got the wrapper, which has no future, and took it for a task of `execute`. The JDK's task inside it catches the exception.

**Fix.** **Partial.** `TaskFutures` follows a wrapper's only `Runnable` field, if it is final, through up to four wrappers. It accepts only a task of `CompletableFuture`, which no code but an executor gets. A captured `FutureTask` may be one that the wrapper never runs.

**Open after the first attempt.** The task cannot be replaced in a final field, so it has no probe, and a timed `get` is missed if the task ends during the fallback. The wrapper of `ExecutorCompletionService` has no accessible field.

**Test.** `WrappedTaskTest`.

**Cost.** One lookup by class for each task in a transaction. On these executors too, a writing task whose future is incomplete at the return now rolls back.

## A second attempt

**Fixed: a timed `get` on a wrapped task.** "Cannot be replaced" was a wrong guess. Reflection can set the final field of an ordinary class, and a lambda can be copied through its constructor. `TaskWrappers` puts the task with the probe there, so the wrapper still runs around it.
It does so only inside `supplyAsync` or `runAsync`, as the stack shows. A serial executor passes a task on from its worker, which the probe would take for the consumer, so that a caller that polls would roll back (`callerThatPollsADeferredSubmissionCommits`).

**Fixed: an exception in an `ExecutorCompletionService`.** `CompletionServiceTasks` reads the submitter's future from the JDK's wrapper, also inside another wrapper.

| Option | Verdict |
|---|---|
| Serialize the wrapper, as for `CompletableFuture` | `FutureTask` is not serializable |
| Parse the wrapper's `toString` | It shows the inner exception only between the two completions, and no code of Quorate runs there |
| Make the bean an `AbstractExecutorService`, whose `newTaskFor` the service calls | Spring's executors extend other classes |
| Roll back every writing task of a completion service | It fails correct programs |
| Read the field by reflection if its package is open, and otherwise with `sun.misc.Unsafe` | Chosen, and the only one built. [The design](../../decisions/spring/lost-results.md) rejected `Unsafe` where public methods show as much, and here none does |

**Still open.** A `poll` that times out changes neither the queue nor the future. "The task is still in the queue at the return" would also roll back a caller that uses the futures of `submit`. A sample of a timed `get` would roll back a caller that polls, because nothing can hold the completion of a plain `FutureTask`.
A record's field is immutable, and its constructor is application code that a copy would run twice.

**Test.** `TaskWrapperTest`, `WrappedTaskTest.timedGetOfTaskThatEndsDuringTheFallbackRollsBack` and `exceptionInACompletionServiceRollsBack`. `timedPollOfCompletionServiceRollsBack` and `timedGetOfDebitInARecordRollsBack` are expected to fail.

**Cost.** A wrapped task in a transaction costs a partial stack walk, and gets the probe of any other task, with its needless rollbacks, such as that of a caller that only polls `isDone` after a timeout. Java 24 and later print one warning at the first task of a completion service in a transaction.
A JVM that refuses the read or the write of the field behaves as before.

A stress run without a database had 24 threads and ten correct ways to wait, on a plain executor and through three wrappers, on 8 cores with a load of about 70. In one run of 20 s, none of 23,927 transactions rolled back. Before, 314 of 8,783 did, all with a wrapper that submits its task to the pool again.
