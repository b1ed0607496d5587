# An asynchronous initiator answered before its commit

**Found by** a model, testing the real system.

**Symptom.** The status was 200 after a rollback, and the body of a commit was lost.

**Cause.** `AsyncContext.complete` and `dispatch` were not deferred.

**Fix.** `InitiatorRequest` defers them, and any other outcome completes with 500.

Before its handler has returned, `DeferredResult.setResult` only stores a field. So `EarlyResults` finds the results among the initiator's arguments, and compares
their state at the begin and at the decision. That costs a reflective search of the arguments that are lambdas, anonymous classes or records.

**Open:** an early result that the transaction takes from shared state or another kind of object, and an early `CompletableFuture`, which Spring MVC copies into a result of its own.
The search does not find the first; the second was not attempted. Waiting for every transaction that a request has caused was rejected: it would fail a 202 that was set before the
begin, and an error page that was set after the rollback.

**Test.** In `EarlyResponseTest`: `httpInitiatorReportsSuccessOnlyAfterItsCommit`, `earlyResultFailsOnlyIfItIsSetInATransactionThatRollsBack` and
`resultThatIsSetBeforeTheHandlerReturnsFollowsTheOutcome`; `earlyResultFromSharedStateFollowsTheOutcome` is expected to fail.
