# A column named `_rowid_` prevented an undo on SQLite

**Found by.** A model that tested the real system: a write to such a table without a key was not undone.

**Cause.** The undo deletes one of several equal rows by `_rowid_`, which then meant the column.

**Fix.** A global transaction refuses such a table unless it has a primary key.

**Test.** `SqliteUndoTest#keylessTableThatHidesItsRowIdIsRefused`.
