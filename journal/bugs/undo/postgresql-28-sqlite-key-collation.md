# A SQLite undo deleted a row with a similar key

A model found it while testing the released programs. With a `NOCASE` column and a `BINARY` primary key, the undo of `ABC` also
deleted `abc`.

## Cause

Key predicates use the column's collation, under which the key is not unique.

## Fix

Such a table is refused. A collation in the predicates of the undo would not suffice, because the capture also takes `code = ?`
for one row.

## Test

`SqliteUndoTest.keyWithStricterCollationThanColumnIsRefused`.
