# An undo deleted a committed row without a key

**Found** by a model, testing the real system (fixes9/02). After `ADD COLUMN`, a rollback deleted another transaction's row and kept its own.

**Cause.** The undo deleted any row that matched the recorded columns, although such rows were no longer equal.

**Fix.** `KeylessPlan` reports a conflict if the matching rows differ in added columns and the branch does not delete them all. SQLite still chooses by row id. Preferring the row with the default was rejected without a trial: a default can be volatile, or have changed.

**Cost.** That undo is parked, and the operator deletes the row.

**Test.** `AddedColumnTest.undoKeepsCommittedKeylessRowThatDiffersInAddedColumn`

## Second fix: the DDL waits

Through the wrapper or in a migration, a new column of a table without a key now waits for that table's writers, so no undo is parked. On MariaDB and MySQL it then needs `LOCK TABLES`.
A model found that this failed a migration under load whose transaction had inserted a row and altered another table before. The earlier lock blocked the writers, and the insert
cannot be replayed. After such a statement the DDL again does not wait, so that an undo can be parked (`MigrationOverlapTest#newColumnOfKeylessTableDoesNotWaitAfterAWriteOfItsTransaction`).
Another model found that on MariaDB and MySQL earlier DDL had that effect too, although it commits; it no longer does.

After DDL that bypasses the wrapper, no exact undo exists. `ADD weight DEFAULT 10` and an insert of weight 3 leave the same rows, definition and record as `ADD weight DEFAULT 3`,
`SET DEFAULT 10` and an insert of weight 10, but the undo must delete the other row.

**Test.** `MigrationTest#newColumnOfKeylessTableWaitsForItsWriter`. Expected to fail: `AddedColumnTest#undoAfterDdlThatBypassesTheWrapperIsNotParked`, and the first test of this bug,
`MigrationTest#undoKeepsCommittedKeylessRowThatDiffersInAddedColumn`, which requires DDL that does not wait.
