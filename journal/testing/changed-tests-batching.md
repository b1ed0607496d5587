# Changed tests: batching

| Test | Change | Reason |
|---|---|---|
| `BatchLevelMeterTest` | Renamed to `LoadLevelMeterTest`, with the same cases | The batch level now also depends on the round trip |
| `TurnLimiterTest` | Passes intervals instead of levels, and expects the same turn counts | `Batching` computes the interval, which `BatchingTest` of the protocol module checks |
| `ThreadCountPolicyTest` | Its model also gives each thread a turn rate. The earlier cases keep their loads and expectations | Threads are [added by the length of their turns](../decisions/runtime/latency-budget.md#the-thread-count) |

A second reading compared all three with their diffs. Each keeps its cases and expected values.
