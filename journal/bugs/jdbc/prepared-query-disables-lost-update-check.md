# An unrelated query disabled the check for lost updates

**Found by** a model, testing the check with Hibernate before its release.

**Symptom.** After a locking read of `wallet_limit`, a count over `wallet` or a projection of the balance, a stale `Wallet` entity overwrote a committed debit.

**Cause.** `LostUpdateCheck` forgot the rows of every table whose name was a substring of an unrecognized query. It also compared only the latest read, whereas an entity has the values of the first.

**Fix.** It compares every read. Only a locking read discards one, and only of the table, columns and rows that it may return.

**Open.** A rollback to a savepoint and a statement that changes the session still discard all reads. `LostUpdateTest#savepointRollbackDoesNotDisableCheck` is expected to fail.

**Tests.** `LostUpdateTest#otherQueryDoesNotDisableCheck`, `#repeatedQueryDoesNotDisableCheck` and `#lockingReadReplacesStaleValue`.

**Cost.** No round trip. A transaction that reads a changed value again without a lock, and then correctly uses the new one, now fails with SQLSTATE 40001 and needs a retry.
