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

## Timeouts that leave no signal

The first version missed a timeout if the fallback outlasted the task. This entry then claimed that `try { f.get(t) } catch (...) { fallback(); }` and `otherWork(); f.join()` give the same events, so that only a Java agent could tell them apart. That was wrong: the timeout leaves traces.

| Option | Verdict |
|---|---|
| Require positive evidence for every writing task | `join()` on a complete future reads one field and changes nothing. So the evidence exists only if the completion is held until the caller waits. That needs polling, which delays every `otherWork(); f.join()`, and a caller that polls `isDone` or waits for a latch never gets its result. Not built |
| Require it after any wait of the caller that has ended while the task ran | Every blocking call of the JDK's `HttpClient`, and of Quorate itself, is such a wait. Not built |
| Instrument `CompletableFuture` with an agent | It needs an attach mechanism that JREs lack, and that warns since Java 21. Not built |
| Require it only after evidence of a timeout | Chosen |

`TimeoutProbe` gets that evidence in two ways:

- **Markers.** A wait that ends early removes the dead dependents at the top of the future's stack. `anyOf(f, f, ...).complete(...)` adds such dependents, and `getNumberOfDependents` shows their removal. It sees a timeout of any length, an interrupt, and the loser of an `anyOf`.
  The first guess was that this covers every direct `get`. A test showed that the JDK stops at the first live dependent, so any stage hides the markers.
- **Samples.** While a future has stages, one thread reads the caller's `LockSupport.getBlocker` every 5 ms. The blocker outlives its wait, and serialization shows its remaining time, and the future whose `orTimeout` precedes it. So one sample during the wait suffices, which answers the objection to sampling above, except for very short timeouts.
  The blocker does not show which future it belongs to. The client's own timed waits are excluded in `FutureWaits`.

After a timeout, the result counts only if it wakes the caller, or if a task that saw the same timeout does, as with `allOf`. A caller that polls may be between two waits, so the task holds its completion for up to a second.
For that, `ObservedAsyncTask` takes the function out of the JDK's task and completes the future itself. That also makes `completeOnTimeout` on that future exact: `complete` returns false.

A Guava future is the blocker of its own waiters. So `BlockerProbe` takes a gRPC response as lost if it completes a future on which the caller was sampled, and is no longer parked.

The other sources needed no inference. `submit` of Spring's executors returns the starter's future through a proxy. A Reactor or RxJava chain that is cancelled while it waits for a value loses its upstream work.

The first version looked for the caller's wait twice, once to end the hold and once for the verdict. In a stress run of six ways to wait, that rolled back 6 of 158,000 transactions, all with callers that polled every 2 or 7 ms. With one look, none of 182,000 such callers rolled back, on Java 17 and 25.

If a JDK changes one of these details, the probe sees no timeout, and the tests of `LostResultTest` fail.

**False rollbacks.** [A tester found more](../../bugs/spring/delivered-write-rolls-back.md), which refined these rules. If a stage of a lookup times out while a writing task with a stage runs, and the caller does not wait for that stage within a second of the task's end, the transaction rolls back. So does one whose caller gets a timeout and then only polls `isDone`.

## Reading a future's dependents

The probes missed `completeOnTimeout` on a stage and two cases of `allOf`, and could not tell which future a thread waited for. The aim was one exact rule that replaces the sampling.

**No such rule exists without instrumenting the JDK.** Let `s = debit.thenApply(g)`, with a debit that ends during `write()`:

| Program | Right outcome |
|---|---|
| `write(); s.join();` | Commit |
| `if (s.getNow(null) == null) write();`, or the same with a timed `get` | Rollback |

`getNow`, and `join` of a complete future, only read a field. A timed `get` pushes a node on the stack of `s` and removes it again, and no code of Quorate runs between the creation of `s` and that wait.
So both programs give the same calls in the same order, and leave the same heap. Only a look during the wait separates them, and nothing does for `getNow`.

| Option | Verdict |
|---|---|
| Roll back if the caller writes or calls while its writing task runs | It refuses the first program |
| Hold each completion until the caller waits | It separates those two. But `while (!s.isDone()) sleep();` needs the completion without a wait, and equals `if (!s.isDone()) sleep();`, a slow fallback, until it gets it |
| Read the dependents through `Unsafe` or a forged `Lookup` | It breaks the JDK's encapsulation, and shows no more than the next row |
| Read the dependents through public methods and serialization | Chosen, beside the sampling |

`FutureDependents` registers `runAfterEitherAsync` with a trigger, and completes the trigger. Its executor then gets a node that is still on the future's stack, and all older nodes follow from it. The executor throws, because running the node could run the application's stages on that thread. That gives two facts:

- **A substitute.** A stage that is complete before a source that it needs has another value. This covers `completeOnTimeout`, `orTimeout` and `cancel`, on any stage and for any duration, without a sample.
- **The future of a wait.** After a timeout of a task's own stage, only a wait for that task or its stages delivers it. This replaces the comparison of dependent counts. A wait that no snapshot contains still counts as a timeout for every task with a stage, because a callback can complete any future.

`PendingStages` keeps following the stages of a write that has ended. The write is lost if the caller's last wait for one has expired, and the stage is incomplete at the return or is completed while the caller does not wait.
A caller that goes on with `debit.join()` after such a timeout leaves the same trace as one that falls back. It used to commit, and now rolls back, for the reason given at the top.

`FutureProgramTest` has 18 programs that must commit and 13 that must not. Twelve of the latter committed before.
A stress run had 114 threads with tasks of 0 to 60 ms, and timeouts of 20 or 30 ms. It ran at a low priority on 32 cores with a load of 150 to 200, both versions side by side, three times for 25 s, on Java 25 and 17:

| Programs | Wrong before | Wrong now |
|---|---|---|
| Fan-out, joins, `anyOf` loops and timers that do not fire | 0 of 71,046 | 0 of 60,994 |
| Polling every 2 to 20 ms, rolled back | 61 of 76,136 | 9 of 65,288 |
| `completeOnTimeout` on a stage or on `allOf`, missed | 5,729 of 5,732 | 19 of 5,588 |
| A timed `get` of `allOf`, missed | 2,978 of 4,713 | 168 of 4,395 |
| A timed `get` of a stage, missed | 217 of 4,171 | 384 of 3,820 |

The last row is worse, probably because a starved sampler has more to do. At a load of about 60, the final version missed 31 of 3,787 against 11 of 3,835, and at one of about 80, 684 of 25,047 against 482 of 25,033.
A second check just before the completion missed 651 of 24,705 there, so it was not kept. The cause is not established.

A model then found that a plain future, such as that of an external call, hid both kinds of timeout if it completed the `allOf` during the fallback. Each sample now notes a substitute, and a caller that has gone on after its wait expired.
A poller whose plain future completes between two polls leaves the same trace, so it now rolls back. The test's program "polling of allOf with an unwrapped future" did that, and now waits again first.
After a timeout of `allOf(a, b)`, joining each task or a new `allOf` still rolls back if `a` had ended: a wait for a complete future leaves no trace.
The same tester found that any MyBatis plugin made the check for batch sessions apply to all sessions. It now looks through the plugins' proxies (`MyBatisPluginTest`).

**What failed.** The first version took its snapshots on the sampler's thread, under the probe's monitor. That delayed the samples: it missed 218 of 1,351 timed `get` calls against 67 of 1,354, and rolled back several times as many pollers. Snapshots now have their own thread, and the sampler never waits for one.
The pollers' rollbacks came from probes that sampled different waits in one round, so a round now takes one sample of each caller. Another 8% of the `allOf` timeouts were missed because they expired between the write's end and the next sample, so the completion records the current wait.

**Errors that a Reactor or RxJava chain handles stay open.** Observing the input of each `onErrorResume` would roll back `reserve().then(debit()).onErrorResume(Declined.class, payByInvoice)`, whose blocking form commits. The same signals come from a chain whose fallback replaces the reservation.
Losing only a write whose own operator throws needs an observer around every operator, without fusion. It was not built. In blocking code, `try { writeAndFail(); } catch (...)` commits as well.

**Remains.** `getNow`, `isDone` and unsampled waits; a timeout while a stage's function runs, or within microseconds of the completion; and a write that ends before its `allOf` exists, which keeps no reference to it. A stage's `Async` form is submitted too late for a probe.
Two tests of `LostResultTest` and one of `ScheduledResultTest` are expected to fail.

**Cost.** No wait and no message without a timeout. A task of `CompletableFuture` in a transaction costs one serialization of a single object, and each future eight markers and one queue node. While a future is unfinished, one thread wakes 200 times per second, and serializes two objects for each new wait of a caller whose future has stages. A writing task with a dependent costs one snapshot of at most 128 nodes, and so does each sampled timed wait. In the stress run, of which half polls every few milliseconds, that was about 0.15 ms of CPU time per transaction, compilation included.

## An attempt to refute the argument

A model that wrote none of these rules looked for evidence that they ignore. **The conclusion holds, two of its premises are too strong, and no rule was changed.**

- A timed `get` does leave a trace outside the heap. On Java 25, `get(1, MILLISECONDS)` raised the thread's `ThreadInfo.getWaitedCount` by one, and gave a `jdk.ThreadPark` event of the flight recorder. But every wait for a lock or a pool raises that count too, and the event arrived 245 ms later, which each commit would have to wait for.
  `getNow` and `get(0, MILLISECONDS)` gave neither.
- An `allOf` can keep a reference to a task that had already ended. The node of `allOf(debit, lookup)` does. That of `allOf(debit, otherEndedTask, lookup)` does not, because complete subtrees are collapsed.

Each open case has a counterpart with the opposite outcome. Except in the last three rows, the two differ only by a read of a future's field, which no code of Quorate can see:

| Case | Its counterpart | Test that is expected to fail |
|---|---|---|
| `getNow`, then a fallback | The same work without `getNow`, then a `join` of the complete future | `fallbackAfterGetNowRollsBack` |
| A timeout of an `allOf` that is created after the debit's end | The same after `debit.join()`, whose caller has the result. So the node's reference decides nothing | `timeoutOfAllOfThatIsCreatedAfterTheDebitRollsBack` |
| spring/02: a timeout of `allOf` after the debit, then a `join` of each task | The same without `debit.join()`, which is a fallback | `joinOfEachTaskCommitsAfterATimeoutThatFollowsTheDebit` |
| spring/12: the `allOf` completes during a pause between two waits | The pause is a fallback, and the second wait is missing | `pollerCommitsIfAnUnwrappedFutureEndsBetweenTwoWaits` |
| An unsampled timed `get` of a stage | Any other short wait, then a `join` of the complete stage | `fallbackAfterUnsampledTimeoutOfAStageRollsBack` |
| `completeOnTimeout` after `thenCompose` | The inner future completes the stage. Only that future refers to the stage, and it may be a plain one | `substituteOfAComposedStageRollsBack` |
| An error that a Reactor chain handles | An error of a later lookup, as described above | `ScheduledResultTest.handledErrorAfterTheLastChangeOfThreadsRollsBack` |

Two needless rollbacks have no such proof, but no exact rule was found for them either:

- **spring/04**, a second wait for an `allOf` with a plain future (`secondWaitCommitsIfAnUnwrappedFutureEndsAfterTheDebit`). The debit could count as delivered once the caller waits for its stage again, as in a first wait.
  But that wait can end by a timeout or a substitute, and the plain future can complete before the next sample. Such a program rolls back today, and would then charge twice.
- **A new `allOf` after a timeout** (`joinOfANewAllOfCommitsAfterATimeoutThatFollowsTheDebit`). The node's reference would show the debit only for some orders of the arguments, and only if the lookup has a probe. The second wait has the gap of spring/04 too.

The tests without a class name are in `FutureProgramTest`.
