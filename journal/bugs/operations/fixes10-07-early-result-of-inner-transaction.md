# An early result survives the rollback of an inner transaction

**Found** by a model, testing the real system (fixes10/07). A `REQUIRES_NEW` transaction set a `DeferredResult` and rolled back, the outer one committed, and the status was 200.

**Cause.** `EarlyResults` let only the outermost transaction decide.

**Fix.** Every transaction that tracks the result invalidates it if it is set during that transaction and no commit is confirmed. The cost: of two parallel transactions with the same result, the rollback of either can give the status 500.

**Test.** `EarlyResponseTest.earlyResultFollowsTheInnerTransactionThatHasSetIt`, and `lateResultFollowsTheInnerTransactionThatHasSetIt` for a result that is set after the handler has returned.

**Not tested.** A result that is not among the inner method's arguments, and direct output, still follow only the outermost transaction.
