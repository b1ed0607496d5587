# A transaction of `QuorateClient.begin` lacked the protections of the annotation

**Found** by a model, testing the real system. 316 of 600 requests got 503 after their charge had committed, and 10 of 10 retries debited an undone entity twice.

**Cause.** The admission, the deferred response and the clearing of entities were steps of the annotation's interceptor.

**Fix.** The client bean is a proxy (`ManagedClient`) whose transactions have those steps. Any commit, and a write on any wrapped thread, ends the request's right to a 503. A request that ends before such a transaction sends its output, because the container reuses the response.

**Test.** `OverloadTest.overloadAfterIndependentWorkInvitesNoRetry` and `responseWaitsForTransactionOfTheClient`, `SuspensionTest.rollbackOfTheClientDetachesTheRequestsEntities`

**Cost.** One reflective call for each use of the client bean.
