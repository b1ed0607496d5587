# A committed retry gets the status 500

**Found by** a model, as a cost of the fix in bug-fixes13-01-04-wrong-completer.md.

**Symptom.** An attempt completes a future and rolls back. The retry completes a new future and commits, and the handler returns a stage of that one. The status is 500.

**Cause.** A future does not expose its source, so `EarlyResults.findCompleters` counts each transaction of the request that has completed a future, unless the result is an argument of its completer.

**Failed attempt.** A committed transaction that had completed a future removed the request's earlier ones. The test passed, but three others got 200 after a rollback, so it was reverted.

**Why no rule can work.** A stage of a complete future is created without a callback, and keeps no reference to its source. A handler that returns a stage of the failed attempt's future therefore
gives the starter the same events, and must get 500 (`valueOfEarlierTransactionFollowsItsRollback`).

**Test.** `SharedResultTest.committedRetryIgnoresFutureOfEarlierAttempt`, expected to fail.

**Closed** in release 0.4 by `journal/decisions/spring/transactional-results.md`, which deletes the classes named here.
