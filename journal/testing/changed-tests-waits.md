# Tests that changed with unknown outcomes and with fewer coordinator waits

| Test | Change | Reason |
|---|---|---|
| `SharedResultTest.workerCompletesResultAfterTheCommitWithoutScope`, expected to fail | Replaced by `completionAfterTheCommitWithoutScopeReportsUnknownOutcome`, which expects 504 and its header for three kinds of result | 200 would also answer the rollback in `completionOnThreadWithoutScopeIsRefused`, whose events are the same |
| `AsyncHandlerTest.firstRequestToUndeclaredHandlerReportsItsCommit`, expected to fail | Replaced by `firstRequestToUndeclaredHandlerReportsUnknownOutcomeAfterItsCommit` | A plain future does not record its transaction |
| `SharedResultTest.completionOnThreadWithoutScopeIsRefused`, `AsyncHandlerTest.handlerThatHidesItsResultTypeRunsOnlyOnce` | The refused request gets 504, not 500 | Its work may commit |
| `SharedResultTest.expiredOutcomeFailsTheResult` | Checks the exception's class, not its text | The class selects the response |
| `DiagnosisTest`, three tests | They read the id after the first write, or ask for it, and no longer from the logging context at the method's start | A deferred begin has no id until then. The first test now also checks the initiator's logging context before and after that write |
| The simulator's `TransactionRun` | 30% of the transactions start with a branch of the initiator and a deferred begin, so each seed gives another run | It adds R15 to the workload |

**Independent check.** The two replaced tests were expected to fail, so they held no guarantee. Their replacements pin a weaker result than the one that they asked for: 504 after a commit instead of 200.
That is no wrong answer, and it remains a documented limit. The other changes of the starter's tests are as strict. `DiagnosisTest` no longer requires an id in the logging context before the first request, which release 0.3 provided.
