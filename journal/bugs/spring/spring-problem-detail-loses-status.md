# A `ProblemDetail` of a rolled-back transaction becomes an empty 500

**Found by** a model, testing the real system. A transaction set an asynchronous result with the status 402, and rolled back.

**Cause.** Only an exception and a `ResponseEntity` counted as error results, which are sent after any outcome.

**Fix.** A `ProblemDetail` and an `ErrorResponse` with an error status count too.

**Test.** `EarlyResponseTest.errorResultIsSentAfterAnyOutcome`
