# `recover show` said that a transaction with only locks had no undo record

**Found by** a model that tested the real system.

**Cause.** The command took an empty list of changes for a missing record, and a [lock record](../../decisions/migrations/lock-records.md) has no change.

**Fix.** Such a record is described in one line. It costs nothing.

**Test.** `RepairTest.transactionWithOnlyLocksHasADescription`.
