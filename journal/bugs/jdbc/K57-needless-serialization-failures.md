# Statements fail with 40001 where the bare database succeeds

**Found by.** A model, comparing scripts with the bare driver.

**Symptom.** After `nextval` and `currval`, a user variable, `GET_LOCK`, or a local statement that cannot be analysed.

**Cause.** A replay could not repeat them.

**Fix.** Partly. User variables are [restored](../undo/mysql-21-user-variables.md), so their transactions are replayed. `currval` after
`nextval` works without a conflict, and after one. A query that only acquires a lock of the session is skipped in a replay, because the lock outlives the rollback. So is a query that only releases one, if no write or row lock precedes it. A later conflict still fails a transaction that has released such a lock later, has received
or stored `currval`, or has run a statement that cannot be analysed. It must release its database locks to wait, and a second run cannot be
shown to equal the first.

A replay after a later release would be wrong. A writes x = 1 under the session lock and releases it. B takes it and writes x = 2, which waits for A's row
lock, so the bare database ends with 2. If A now rolls back to wait, B commits first, and A's replay ends with 1, although each of A's results is unchanged.

**Test.** `SessionLockReleaseTest`, `LockingReadTest#effectOnSessionIsNotRepeated`, `SessionEquivalenceTest#generatedKeyIsReadableWithoutConflictAndAfterNextInsert`.
`SessionKnownIssueTest#transactionThatReleasesSessionLockAfterAWriteWaitsForGlobalLock` is expected to fail.
