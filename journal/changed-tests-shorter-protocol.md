# Tests that the shorter protocol changed

| Test | Change | Reason |
|---|---|---|
| `PhaseTwoTest#newLeaderRaisesTheTermThroughTheFirstPollAfterAQuorumRound` | Replaced by `newLeaderRaisesTheTermThroughTheFirstPollAndOneQuorumRound` | A leader without a quorum now sends the batch. The new test requires that its leader check stays unanswered |
| Invariant `ReplacedLeaderConfirmsNothing` | Covers leader checks instead of polls | The same. Its rule that no instance starts such a batch is unchanged |
| Invariant `SwitchExcludesOutdatedClients` | A batch counts once its leader check has succeeded, and a refusal does not count as service | The same. Seed 12011263 also showed a replaced leader that answered an outdated client with `LOCK_QUEUE_FULL`, which has no effect |
| Invariant `BarriersOfEndedBranchesAreDeleted` | Covers the new covered branches, except those whose initiator abandons the transaction | Such a branch never votes. No earlier case is exempt |
| `TransactionTest#closingClientWaitsForCommitThatFollowsAnAcquire`, `#cancelledCommitThatFollowsAnAcquireIsStillRequested` | Deleted | A commit request no longer follows an acquire. `CheckoutCostTest` has a closing client with a covered branch, and an unfinished one |
| `OverlappedAcquireTest` | Renamed to `CoveredBranchTest`, with the same cases | |
