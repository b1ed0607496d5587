# An asynchronous initiator answered before its commit

**Found by** a model, testing the real system.

**Symptom.** The status was 200 after a rollback, and the body of a commit was lost.

**Cause.** `AsyncContext.complete` and `dispatch` were not deferred.

**Fix.** `InitiatorRequest` defers them, and any other outcome completes with 500. **Open:** a `DeferredResult` that is set before its handler returns. `setResult` then only stores a field and calls nothing, so the result equals one that was set outside a transaction.

**Test.** `EarlyResponseTest.httpInitiatorReportsSuccessOnlyAfterItsCommit`; `resultThatIsSetBeforeTheHandlerReturnsFollowsTheOutcome` is expected to fail.
