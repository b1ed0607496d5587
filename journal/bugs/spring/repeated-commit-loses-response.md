# A repeated commit loses the response

**Found** by a model, testing the real system in prepared mode. A handler repeated `commit()` after `CommitNotVisibleException`, and its client got 201 without the body and the headers.

**Cause.** An unknown outcome withholds the output. Only the annotation's retry restored it, and `ManagedTransaction` did not.

**Fix.** The first confirmed commit restores it. If the output was not kept and the request is still open, the commit fails with `ALREADY_COMMITTED`, and the response is 504. An `OutcomeUnknownException` there would make a loop that repeats the commit endless.

**Test.** `RetryTest.repeatedCommitOfClientTransactionSendsItsOutputOnce` and `repeatedCommitThatCannotRestoreItsOutputReportsNoSuccess`.

**Cost.** None for a commit that succeeds at once.
