# A write of `quorate migrate` was lost under a global lock

**Found by.** A model that tested release 0.4. A transaction read 100 with `FOR UPDATE`, the migration added 1,000, and the transaction stored 70.

**Cause.** A migration sees only undo records, and a branch that only locks had none.

**Fix.** Such a branch commits a record that names the table; see [lock-records](../../decisions/migrations/lock-records.md).

**Test.** `OutsideMigrationTest#migrationWaitsForALockHolderThatHasNotWritten`.

**Cost.** A branch that only locks rows gains one insert, a durable commit and a deletion in phase two.
