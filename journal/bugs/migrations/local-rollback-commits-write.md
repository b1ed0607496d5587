# A local rollback committed the write of a function

**Found by.** A model that tested the wrapper. A branch ran `SELECT ... FOR UPDATE`, called a function of `declareFunctionSafe` that writes an excluded table, and rolled back. The write stayed, on PostgreSQL and MariaDB.

**Cause.** The rollback of a lock holder committed its database transaction together with the [lock record](../../decisions/migrations/lock-records.md), because it assumed that queries write nothing.

**Fix.** On a server, it reads the images of the locked rows and rolls back. A second transaction locks those rows, compares them, and commits the record. If a row has changed, the global transaction rolls back.

**Test.** `LockRecordTest#localRollbackRevertsTheWriteOfASafeFunction`, and `#writeBeforeTheRecordFailsTheGlobalTransaction` for the comparison.

**Cost.** Such a rollback has one more database transaction, and two queries for each locked table. A transaction that writes sends nothing more, and keeps the key of each row of its locking reads.
