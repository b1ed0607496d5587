# Tests changed by the batch level

See [batch-level.md](../decisions/runtime/batch-level.md). `FastestQuorumTest` became `SlowReplicaTest`, because every follower now gets each entry at once.

| Test | Change |
|---|---|
| `slowerFollowerGetsTheLogInBatchesUntilItIsFaster`, `fullBlockIsNotDeferred`, `commitsDoNotDependOnANodeThatStallsOften`, `leaderWithASlowDiskDefersNoFollower` | They tested when a follower is deferred. `everyFollowerGetsEachEntryAtOnce` replaces them |
| `stalledDiskOfTheQuorumDelaysOneCommitBriefly` | Now `stalledDiskDelaysNoCommit`, with a bound of 20 ms instead of 35 |
| `failedFollowerDelaysAReadBriefly` | Now `failedFollowerDelaysNoRead`, with 10 ms instead of 25 |
| `transferToADeferredFollowerWaitsForNoBatch`, `entriesInFlightDoNotKeepADistantFollowerSelected` | Renamed only. The first needed a change of the leader: without a deferred entry to send, an idle transfer waited for a heartbeat, so the leader now probes its target |
| `ReplicationTest.entryAndReadShareTwoMessagesWithOneFollower` | Now `...WithEachFollower`, with an exact count instead of a range |
| `TurnLimiterTest` | Keeps its bounds at the full level, and adds two lower levels |

## Second reading

Every replacement is as strict or stricter. The deleted cases tested only the deferral, and `stalledDiskDelaysNoCommit` covers the leader's own disk.
