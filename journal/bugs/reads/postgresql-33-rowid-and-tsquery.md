# An undo changed implicit row ids and a nested tsquery

A model found it while testing the released programs. Two SQLite rows exchanged their row ids, and `a & (b & c)` no longer
equalled itself.

## Cause

Images omitted the row id, and the text of a `tsquery` omits those parentheses.

## Fix

The row id of a table with a primary key is part of its images. If SQLite has given it to another row, the restored row gets a new
one; a lock on it would make any insert wait for the delete of the last row. Rows without a key remain interchangeable. A row
whose `tsquery` differs from its text is refused.

## Test

`SqliteUndoTest.undoRestoresEachRowIdThatIsStillFree`, `PostgresqlUndoTest.tsqueryThatDiffersFromItsTextIsRefused`.
