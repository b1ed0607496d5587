# Tests that changed with transactional results and mandatory receipts

## Asynchronous results

In `SharedResultTest` and `EarlyResponseTest`, results that a transaction completes now have the transactional types, because a plain one is refused. A rollback discards a value,
so the workers report their transaction's exception, and the expected statuses are unchanged. A value that took effect early would win over that exception, and fail the test.

| Test | Change |
|---|---|
| `participantDoesNotWaitForItsOwnTransaction` | The call creates the result. The former program, whose initiator completes a shared future that its own callee returns, is refused: `participantRefusesSharedResultThatWaitsForItsOwnTransaction` |
| `futureThatOwnTaskCompletesBehindSlowStageFollowsTheOutcome` | Its `join` is refused. Now `futureThatOwnTaskCompletesFollowsTheOutcome` and `transactionCannotWaitForFutureThatItCompletes` |
| `stageThatWaitingTransactionRunsFollowsTheOutcome` | Now `waitingTransactionRunsNoStage`, with the same interleaving |
| `argumentFollowsTheOutcomeIfThreadWithoutContextCompletesIt` | Now `completionOnThreadWithoutScopeIsRefused`, with the same status |
| `valueOfEarlierTransactionFollowsItsRollback` | It read a rolled-back value from a future, which is no longer possible. It asserts that |
| `transactionThatOnlyWaitsForFuture…`, `transactionThatWaitsBehindSlowStage…`, `transactionBesideSlowStage…`, `futureThatIsCompletedAfterRollbackIsSent` | They keep their plain futures, in an `@IndependentResult` handler |
| `resultOfJobFollowsTheOutcome` | The kinds `job`, `job-future` and `batch` differed only in how the deleted search reached the result |
