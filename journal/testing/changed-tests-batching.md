# Changed tests: batching

| Test | Change | Reason |
|---|---|---|
| `BatchLevelMeterTest` | Renamed to `LoadLevelMeterTest`, with the same cases | The batch level now also depends on the round trip |
| `TurnLimiterTest` | Passes intervals instead of levels, and expects the same turn counts | `Batching` computes the interval, which `BatchingTest` of the protocol module checks |
| `ThreadCountPolicyTest` | Its model also gives each thread a turn rate. The earlier cases keep their loads and expectations | Threads are [added by the length of their turns](../decisions/runtime/latency-budget.md#the-thread-count) |

A second reading compared all three with their diffs. Each keeps its cases and expected values.

## The frame interval

Frames now keep [an interval](../decisions/runtime/frame-interval.md) that follows the queueing delay. These cases of `FramePacingTest` follow that.

| Case | Change |
|---|---|
| `slowRepliesOfALightlyLoadedLeaderHoldNoRequestUntilItsLevelRises` | Expects frames of 9 or 10 begins at level 50 instead of 10, because the interval is 9.2 ms of a round trip of 10 |
| `unansweredFrameHoldsTheNextForAtMostMaxBatchDelay` | The limit counts from the previous frame, so the request follows that frame by 1 ms instead of 10. The round trip is 80 ms, so that each limit binds |

A [second reading](testing-coordinator-optimizations.md#changed-tests) accepted both.
