# Tests that the shorter protocol changed

| Test | Change | Reason |
|---|---|---|
| `PhaseTwoTest#newLeaderRaisesTheTermThroughTheFirstPollAfterAQuorumRound` | Replaced by `newLeaderRaisesTheTermThroughTheFirstPollAndOneQuorumRound` | A leader without a quorum now sends the batch. The new test requires that its leader check stays unanswered |
| Invariant `ReplacedLeaderConfirmsNothing` | Covers leader checks instead of polls | The same. Its rule that no instance starts such a batch is unchanged |
| Invariant `SwitchExcludesOutdatedClients` | A batch counts once its leader check has succeeded, and a refusal does not count as service | The same. Seed 12011263 also showed a replaced leader that answered an outdated client with `LOCK_QUEUE_FULL`, which has no effect |
| Invariant `BarriersOfEndedBranchesAreDeleted` | Covers the new covered branches, except those whose initiator abandons the transaction | Such a branch never votes. No earlier case is exempt |
| `TransactionTest#closingClientWaitsForCommitThatFollowsAnAcquire`, `#cancelledCommitThatFollowsAnAcquireIsStillRequested` | Deleted | A commit request no longer follows an acquire. `CheckoutCostTest` has a closing client with a covered branch, and an unfinished one |
| `OverlappedAcquireTest` | Renamed to `CoveredBranchTest`, with the same cases | |

## Second reading

| Change | Verdict |
|---|---|
| `ReplacedLeaderConfirmsNothing`, `PhaseTwoTest` | As strict as promise 5, which forbids applying a batch and not sending it. Leader checks were not covered before. Clients of release 0.3 send the same check |
| `SwitchExcludesOutdatedClients` | **Weaker, and repaired.** It let the current leader send batches to an outdated client, and exempted every status but four. Now only a leader of a replaced term is exempt, and only for a batch, `LOCK_QUEUE_FULL`, `BACKLOG_FULL` or `OVERLOADED` |
| `BarriersOfEndedBranchesAreDeleted` | The exempt branches are new and never vote, so the documented rule holds. Their barrier is a leaked row, and no promise depends on its deletion |
| The two deleted cases of `TransactionTest` | The first has its replacement. Nothing checked any longer that `close` after a cancelled commit requests no rollback; `cancelledCommitIsStillRequestedAndCloseRequestsNoRollback` does |
| `CoveredBranchTest` | The same cases; one was renamed |

The failures that this entry describes are no violations. A replaced leader's batch is discarded when its leader check fails, and `LOCK_QUEUE_FULL` grants nothing.
That verdict comes from the code. Only one of the five failed seeds is recorded, and later commits changed its schedule: the original invariant and the repaired one both pass
the 1,000 runs with a format switch from seed 12010003, which include it.

## Independent check

| Change | Verdict |
|---|---|
| `PhaseTwoTest`, `ReplacedLeaderConfirmsNothing` | As strict for the promise: an instance of either release applies a batch only after its leader check |
| `SwitchExcludesOutdatedClients` | It was weaker than needed. A declined acquire enlists its branch, so `LOCK_CONFLICT` counts as service again. Seeds 1 to 500 and 400 new ones pass |
| `BarriersOfEndedBranchesAreDeleted`, `CoveredBranchTest` | No earlier case is dropped |
| The two deleted cases of `TransactionTest` | A commit request can now follow a deferred begin, where [both properties were broken](testing-shorter-protocol.md#find). `DeferredBeginTest` has them again |
| `DiagnosisTest` and the simulator's `TransactionRun`, for the [deferred begin](changed-tests-waits.md) | As strict, except that log lines before the first request have no id, which is documented |
