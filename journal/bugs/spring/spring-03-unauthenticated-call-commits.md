# A call that fails authentication commits

**Found** by a model, testing the real system (spring/03). The client followed a redirect to the login page, and the purchase committed without its debit.

**Cause.** Only `sendError` marked the context, and the client drops the headers of a redirect.

**Fix.** A request that never joined is a failure, and has no valid receipt. Its redirect becomes the status 403, since the login page would return a valid one.

**Test.** `CallFaultTest.hiddenFailureRollsBack`
