# An application's filter hides a call

**Found** by a model, testing the real system (spring/16). A delayed or failed token filter let the purchase commit alone.

**Cause.** On a finished client bean, the starter's filter came last.

**Fix.** It is always the outermost; receipts detect the retries below it. The host lists now see a load balancer's logical name. A subscription that `subscribeOn` delays must still be awaited by the application.

**Test.** `CallFaultTest.commitWaitsForCallThatFilterDelays` and `caughtFailureOfRestClientInterceptorRollsBack`
