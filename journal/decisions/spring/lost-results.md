# A call or a task counts by what its caller saw

Status: current.

**Problem.** The commit waited for every call and task, and then accepted its writes. A caller that had got a timeout had meanwhile run its fallback, so both committed. Each client inferred a timeout from the state of its call,
which changes while the fallback runs.

**Design.** `PendingWork` has two facts about each task or call: whether it has written, which includes its callees and its own tasks, and whether its result is lost. The transaction rolls back once both are true, in either order.
A lookup that times out therefore still commits. Only the evidence of a loss differs:

| Work | Evidence |
|---|---|
| A circuit breaker | The fallback gets a failure that is not the supplier's own |
| A future that the starter creates | It records timeouts on itself and on its stages. A later successful wait clears a timed `get`, so polling commits |
| A task of `CompletableFuture`, or a `FutureTask` | Its future has failed, or another thread has completed it |
| Any future but the starter's `FutureTask` | It is incomplete when the method returns |

**The last row changes a promise.** Release 0.4 committed a task whose future nobody waited for. But `supplyAsync(debit, executor).get(1, SECONDS)` with a caught timeout gives Quorate the same events, and so does a timeout of `allOf` or `anyOf`.
One of the two must get the wrong answer. A rollback with a reason is found in the first test, and a second charge in production. Work without a future is still awaited.

| Option for a future that the application has created | Verdict |
|---|---|
| Roll back if the task's wrapper has not ended at the return | A caller can wake before the wrapper ends, so correct code would fail now and then |
| Sample the task's stack at the return | It resolves that race, but sees neither `orTimeout` nor an exception |
| Sample the caller's thread, to see whether it waits for a future | It misses short timeouts, and under load any timeout |
| Read the task's future through serialization, which is the only public way to its fields | Chosen. If a JDK changes that, the task is merely awaited |

Only the chosen option was built. A task that signals a latch and then ends is not yet complete when its caller returns. So an unawaited task counts as lost only if it writes after the return, or ends more than 100 ms later.

**Wrong guess.** Spring submits a `void` `@Async` method as a `Callable`, so the first version took it for unawaited. The starter's `FutureTask` sees every wait, and is now exempt.
The first version also counted the writes of a callee that had answered 4xx. Feign turns that status into an exception, so "out of stock" rolled back. Such a call now counts as no write.

**Remains.** If a timeout that Quorate cannot see is followed by a fallback that outlasts the task, both commit. `try { f.get(t) } catch (...) { fallback(); }` and `otherWork(); f.join()` then give the same events in the same order,
and the second must commit. Only a Java agent could tell them apart. `LostResultTest.timedGetOfPlainFutureWhoseTaskEndsDuringTheFallbackRollsBack` is expected to fail.

**Cost.** No wait and no message. A task of `CompletableFuture` in a transaction costs one serialization of a single object.
