# A rollback on a worker fails the request that started the worker

**Found by** a model, testing 0941f0fa (fixes17/03). It is a regression of that commit.

**Symptom.** A request starts a queue's worker thread. Another request's job completes a future there and rolls back. The first request gets the status 500, although its order commits.

**Cause.** `RequestTransactions.findCurrent` keeps an inherited binding on a thread outside a JDK pool, so each transaction of the worker counts for the first request.
`EarlyResults.findCompleters` adds them unless the result is an argument of its completer.

**Failed attempt.** A returned future with a known completer depended only on that one. The test passed, but `valueOfEarlierTransactionFollowsItsRollback` got 200, so it was reverted.
There, the second transaction of the thread passes on the value of the first, which gives the starter the same events. The inherited binding prevents a 200 after a rollback on a thread that a handler starts, which is the worse bug.

**Test.** `SharedResultTest.requestThatStartsWorkerIgnoresRollbackOfAnotherJob`, expected to fail. Its control is `requestIgnoresRollbackOfAnotherJobOnIndependentWorker`.

**Closed** in release 0.4 by `journal/decisions/spring/transactional-results.md`, which deletes the classes named here.
