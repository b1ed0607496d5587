# A write rolled back although its caller got the result

**Found** by a model, testing the real system. It followed `anyOf`, the timeout of an unrelated lookup, polling of an asynchronous stage or of `allOf`, and a stream that was closed after its value. All were regressions of [the timeout probes](../../decisions/spring/lost-results.md).

**Cause.** The probes took too much for a timeout, and too little for a delivery.

**Fix.** One rule for each case:

| Case | Rule |
|---|---|
| The winner of `anyOf` removes the loser's markers | If another future of the same caller has completed since the markers were last seen, and no sampled wait has expired, they are added again. A timer that wins is still a timeout |
| A lookup's timeout counted for every task with a stage | A wait that expires removes its dependent from the awaited future. If a probe sees that, the timeout concerns only its future |
| A stage continues on another thread | If the caller is waiting and the completion begins more work, the result counts as delivered |
| The last task of `allOf` is a lookup, and ends between two polls | It holds its completion too, if an earlier write depends on it |
| `toStream` is closed | An iterator has no timeout, so its cancellation after a value is no loss |

Letting any later wait that returns normally count as a delivery was rejected, because a fallback that waits for a future of its own would commit both.
A polled stage that continues on an unwrapped pool, or a timeout of an unrelated stage, can still roll back.

**Test.** `LostResultTest.anyOfWithAnotherTaskIsNoTimeout`, `timeoutsOfLookupKeepTheResultOfAnotherStage`, `callerThatPollsAnAsyncStageCommits`, `lookupThatEndsBetweenTwoPollsOfAllOfCommits` and `streamThatIsClosedAfterItsValueCommits`

**Cost.** Two counters for each completion, and one map entry for each future in a sampled wait. A timeout under about 10 ms is missed if another task of the caller ends in the same interval.
