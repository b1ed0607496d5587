# An initiator commits before its `Callable`

**Found** by a model, testing the real system (spring/15). Half of the action committed.

**Cause.** Only futures and reactive results were refused.

**Fix.** So are `Callable`, `WebAsyncTask`, `StreamingResponseBody`, and such a body of a `ResponseEntity`.

**Test.** `InitiatorOutcomeTest.resultThatWouldRunAfterTheCommitIsRefused`
