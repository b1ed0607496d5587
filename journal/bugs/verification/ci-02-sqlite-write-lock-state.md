# A timeout for SQLite's write lock had an undocumented SQLSTATE

**Found by** a CI run under load; a model traced it.

**Symptom.** `RandomTransactionTest.contendedRollbacksRestoreDatabase` failed with HYT00 when a writer held the database for over 50 ms.

**Cause.** The manual promises 40001 for a lock wait timeout, and `SingleWriter` used HYT00, which callers do not retry.

**Fix.** It reports 40001.

**Test.** `LocalWriteWaitTest.timeoutForSqliteWriteLockIsRetryable`. The random test is unchanged.
