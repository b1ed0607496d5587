# A migration's write was lost under a lock whose local transaction had rolled back

**Found by.** A model that tested the upgrade from release 0.4. A transaction read a balance with `FOR UPDATE` and closed the connection without a commit. `quorate migrate` added 1,000, and the transaction then overwrote that.

**Cause.** The fix of [capture-01](capture-01-write-lost-under-lock.md) wrote the lock record only at a local commit, but a local rollback keeps the global locks.

**Fix.** The rollback commits the record; see [lock-records](../../decisions/migrations/lock-records.md). If that fails, the global transaction rolls back.

**Test.** `OutsideMigrationTest#migrationWaitsForALockHolderAfterALocalRollback` and `#localRollbackOfALockHolderRevertsItsSettings`.

**Cost.** Such a rollback costs an insert, a durable commit and a deletion in phase two, and waits for a running migration. After a failed statement, a savepoint or a setting it also repeats the queries. It costs nothing if the global transaction is already marked for rollback.

Three cases remained, and are [fixed separately](lock-holder-without-record.md).
