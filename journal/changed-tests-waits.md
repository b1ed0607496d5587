# Tests that changed with unknown outcomes and with fewer coordinator waits

| Test | Change | Reason |
|---|---|---|
| `SharedResultTest.workerCompletesResultAfterTheCommitWithoutScope`, expected to fail | Replaced by `completionAfterTheCommitWithoutScopeReportsUnknownOutcome`, which expects 504 and its header for three kinds of result | 200 would also answer the rollback in `completionOnThreadWithoutScopeIsRefused`, whose events are the same |
| `AsyncHandlerTest.firstRequestToUndeclaredHandlerReportsItsCommit`, expected to fail | Replaced by `firstRequestToUndeclaredHandlerReportsUnknownOutcomeAfterItsCommit` | A plain future does not record its transaction |
| `SharedResultTest.completionOnThreadWithoutScopeIsRefused`, `AsyncHandlerTest.handlerThatHidesItsResultTypeRunsOnlyOnce` | The refused request gets 504, not 500 | Its work may commit |
| `SharedResultTest.expiredOutcomeFailsTheResult` | Checks the exception's class, not its text | The class selects the response |
