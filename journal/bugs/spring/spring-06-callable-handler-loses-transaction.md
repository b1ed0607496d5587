# A `Callable` handler loses the transaction

**Found** by a model, testing the real system (spring/06). Its debit survived the rollback.

**Cause.** Spring MVC ran it on an executor that is no bean.

**Fix.** A `CallableProcessingInterceptor` binds the context, and `AsyncContext.start` propagates it.

**Test.** `CallFaultTest.debitFollowsTheOutcome`
