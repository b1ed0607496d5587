# An undo deleted a committed row without a key

**Found** by a model, testing the real system (fixes9/02). After `ADD COLUMN`, a rollback deleted another transaction's row and kept its own.

**Cause.** The undo deleted any row that matched the recorded columns, although such rows were no longer equal.

**Fix.** `KeylessPlan` reports a conflict if the matching rows differ in added columns and the branch does not delete them all. SQLite still chooses by row id. Preferring the row with the default was rejected without a trial: a default can be volatile, or have changed.

**Cost.** That undo is parked, and the operator deletes the row.

**Test.** `AddedColumnTest.undoKeepsCommittedKeylessRowThatDiffersInAddedColumn`
