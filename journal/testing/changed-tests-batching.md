# Changed tests: batching

| Test | Change | Reason |
|---|---|---|
| `BatchLevelMeterTest` | Renamed to `LoadLevelMeterTest`, with the same cases | The batch level now also depends on the round trip |
| `TurnLimiterTest` | Passes intervals instead of levels, and expects the same turn counts | `Batching` computes the interval, which `BatchingTest` of the protocol module checks |
| `ThreadCountPolicyTest` | Its model also gives each thread a turn rate. The earlier cases keep their loads and expectations | Threads are [added by the length of their turns](../decisions/runtime/latency-budget.md#the-thread-count) |

A second reading compared all three with their diffs. Each keeps its cases and expected values.

## The frame interval

Frames are now [one queueing delay apart](../decisions/runtime/frame-interval.md), and no longer wait for a reply. These cases of `FramePacingTest` follow that. Their round trip is 10 ms, of which 9.6 are the queueing delay.

| Case | Change |
|---|---|
| `congestedConnectionHasOneFrameInFlightUntilTheQueueEnds` | Expects frames of 9 or 10 begins instead of 10 |
| `slowRepliesOfALightlyLoadedLeaderHoldNoRequestUntilItsLevelRises` | Expects frames of 4 or 5 begins at level 50 instead of 10. That level used to act like level 100, which was the defect |
| `onlyAnUrgentTransactionIsSentAheadOfTheReply` | An ordinary commit takes 18 ms instead of 19 |
| `unansweredFrameHoldsTheNextForAtMostMaxBatchDelay` | The limit counts from the previous frame, so the request follows that frame by 1 ms instead of 10. The round trip is 80 ms, so that each limit binds |
