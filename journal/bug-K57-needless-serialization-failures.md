# Statements fail with 40001 where the bare database succeeds

**Found by.** A model, comparing scripts with the bare driver.

**Symptom.** After `nextval` and `currval`, a user variable, `GET_LOCK`, or a local statement that cannot be analysed.

**Cause.** A replay could not repeat them.

**Fix.** Partly. User variables are [restored](bug-mysql-21-user-variables.md), so their transactions are replayed. `currval` after
`nextval` works without a conflict, and after one. A query that only acquires a lock of the session is skipped in a replay, because the lock outlives the rollback. A later conflict still fails a transaction that has released such a lock, since its steps would run without it, has received
or stored `currval`, or has run a statement that cannot be analysed. It must release its database locks to wait, and a second run cannot be
shown to equal the first.

**Test.** `LockingReadTest#effectOnSessionIsNotRepeated`, `SessionEquivalenceTest#generatedKeyIsReadableWithoutConflictAndAfterNextInsert`.
`SessionKnownIssueTest#transactionThatReleasesSessionLockWaitsForGlobalLock` is expected to fail.
