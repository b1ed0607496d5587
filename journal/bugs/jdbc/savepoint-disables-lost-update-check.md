# A rollback to a savepoint disabled the check for lost updates

**Found** by a model, reading the code. In prepared mode, an update replaced another transaction's value if any savepoint was rolled back after its read.

**Cause.** The rollback discarded every recorded read, because a read of a rolled-back write would cause a false conflict.

**Fix.** It discards only the rows that were read after the savepoint.

**Test.** `LostUpdateTest.savepointRollbackDoesNotDisableCheck`

**Cost.** None.
