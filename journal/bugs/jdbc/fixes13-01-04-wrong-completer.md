# An asynchronous result follows the wrong transactions

**Found by** a model, testing 66a07fc5 on the real system.

| No. | Symptom | Cause | Fix |
|---|---|---|---|
| 01 | 200 for `first.thenCombine(second)` after the first transaction's rollback | The request's transactions counted only if the completing thread had none | Both count, unless the result is an argument of its completer |
| 02 | A `DeferredResult` with `equals` got the outcome of an earlier one; a regression | `WeakHashMap` | `WeakIdentityMap` |
| 03 | 200 for an asynchronous stage, if the handler started a thread for the transaction | An inherited link to the request ended at the handler's return, because pools reuse threads | It ends only on a pool's thread |
| 04 | 500 for 1% of committed retries whose first attempt only waited for a future; a regression | The waking thread ran the observer's callback, so every candidate counted | A future gets eight callbacks. A thread that has not completed it pauses in one, so the completing thread runs the next. After 1 s, all candidates count |

**Regressions**, which another model found on the real system (fixes17). The first version paused for 50 ms and then omitted the waiting thread's transactions, so a
future that their own task had completed behind a slow stage gave 200 after a rollback (`futureThatOwnTaskCompletesBehindSlowStageFollowsTheOutcome`). The fix of 03 has one that stays, because
a 200 for a rollback was worse: a request that starts a queue's worker thread can get 500 if another request's job rolls back there before its response. It has no test.

**Cost.** That pause. A request that retries a transaction which has completed a future gives 500, unless it returns the argument of the last attempt.

**Still open.** 03 with the common pool or another executor that does not propagate: nothing links its task to the request.

**Test.** In `SharedResultTest`: `combinedStageFollowsEachTransaction`, `equalResultsFollowTheirOwnTransactions`, the thread case of `resultFollowsTheTransactionThatCompletesIt`, and
`transactionThatOnlyWaitsForFutureDoesNotDecideTheResult`. `asynchronousStageOfFutureThatWorkerCompletesFollowsTheOutcome` is expected to fail.
