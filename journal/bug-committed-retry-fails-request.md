# A committed retry gets the status 500 (open)

**Found by** a model, as a cost of the fix in bug-fixes13-01-04-wrong-completer.md.

**Symptom.** An attempt completes a future and rolls back. The retry completes a new future and commits, and the handler returns a stage of that one. The status is 500.

**Cause.** A future does not expose its source, so `EarlyResults.findCompleters` counts each transaction of the request that has completed a future, unless the result is an argument of its completer.

**Fix.** None was attempted, for lack of time. Counting only the last transaction would send a combined stage after the rollback of its first source.

**Test.** `SharedResultTest.committedRetryIgnoresFutureOfEarlierAttempt`, expected to fail.
