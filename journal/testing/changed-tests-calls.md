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
| `commitWaitsForTheCallbackOfGrpcCall` | The callback is a `StreamObserver`, because a write in an unbound listener of a Guava future is now refused |
| `resultOfJobFollowsTheOutcome` | The kinds `job`, `job-future` and `batch` differed only in how the deleted search reached the result |

## Receipts

| Test | Change |
|---|---|
| `MarkerBranchTest` | Deleted with the markers. `RepeatedCallTest.relaysUpToTheBranchLimitCommit` now shows that a call adds no branch |
| `FollowUpKnownIssueTest.repeatedCallThatWritesOnceCommits` | Now the wrapper's `RepeatedRequestTest`: it commits with the writer's receipt, and rolls back with the other |
| `RepeatedCallTest` | The callees return receipts. `redirectedCallCommitsTheCalleesOfBothRequests` is deleted, because a redirect rolls back. `branchThatJoinsWithoutACallRollsBack` is new |
| `ReceiptTest.markerIsVerifiedAtTheLastVoteAfterFailover` | The same ids, as constants |
| `ThreadBindingTest.failureOfNonMemberWaitsForTheLoggedRollback` | Now `failureOfNonMemberReachesTheInitiatorWithoutTheHomeGroup`; the receipt replaces the wait |
| `TransactionContextTest.headersHaveFlagsThatACalleeWithEarlierMarkersRefuses` | Now three tests: the syntax of release 0.3, and the two refusals |
| `CallFaultTest`: `…WithoutReceipt…`, `headerWithoutCallLeavesOtherCallsVerified` | The same faults and outcomes with `beginCall()`, named `…Manual…` |
| `CallFaultTest`: `getThatParticipantRedirectsCommits`, and the two redirects of `debitFollowsTheOutcome`; the redirect of `EarlyResponseTest.writeAfterTheResponseCommits` | Now `participantReplacesItsRedirectAndRollsBack` |
| `CallFaultTest.uploadFromStreamArrivesInFullAfterRedirect` | It calls an external host, inside the transaction |
| `CallFaultTest.proxyRedirectDoesNotSendTheHeaderToExternalHost` | It expected the target to see no header. Now the target gets no request, and the transaction rolls back |
| `HttpPropagationTest`, `GrpcPropagationTest`, `OverlappedAcquireTest` | A caller that ignored the response records a success receipt in advance, so still only the callee can roll back |
| The simulator | Its initiator records a receipt that hides a member's failure or precedes its vote, so the home group's checks still run. A branch that races the commit is a repeated request, and now causes a rollback if it becomes a prepared member |

## Independent review

The diffs of `EarlyResponseTest`, `CallFaultTest`, `RepeatedCallTest`, `RepeatedRequestTest`, `ThreadBindingTest`, the propagation tests and the simulator were read, and the removed assertions of
`SharedResultTest`. The replacements are as strict. The failing callees behind `IgnoredCalls` write nothing, so no receipt mismatch can hide a missing rollback. The tests fail without their
mechanisms (`journal/testing/testing-calls.md`). Two behaviours of 0.3 are gone, and neither causes a wrong result: a rollback no longer fails a result by itself, and a repeated call that writes once rolls back
unless the writer's receipt arrives. `ReceiptTest` was not reviewed.
