# An asynchronous handler answered 503, and then committed

**Found** by a model, testing the real system. 38 of 150 requests of a burst did.

**Cause.** Spring MVC maps an asynchronous timeout to 503, which the manual defines as "nothing was written".

**Fix.** A service that begins transactions answers such a timeout with 504 and `Quorate-Outcome: unknown`. Cancelling the work instead is not possible in general: the worker of a queue has no link to the request.

**Test.** `OverloadTest.asynchronousTimeoutIsAnUnknownOutcome`

**Cost.** A long poll that times out in such a service gets 504 too.
