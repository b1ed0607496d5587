# A Feign client commits a failed call

**Found** by a model, testing the real system (spring/21). A debit was applied twice, or not at all.

**Cause.** `HttpURLConnection` repeats a POST, and a request interceptor throws before the client runs.

**Fix.** Receipts (spring/05). An exception before the client marks the context rollback-only.

**Test.** `CallFaultTest.commitHasExactlyOneDebit` and `caughtFailureOfFeignInterceptorRollsBack`
