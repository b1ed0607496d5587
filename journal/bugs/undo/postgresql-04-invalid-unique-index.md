# An invalid unique index made an undo delete other rows

A model found it while testing the released programs. After a failed `CREATE UNIQUE INDEX CONCURRENTLY`, the undo of an insert
deleted a committed duplicate.

## Cause

The index was chosen as the key of the rows.

## Fix

An invalid index may still be enforced, so it counts as partial: its values are locked and identify no row. The undo of one row
that counts two is a conflict.

## Test

`PostgresqlUndoTest.invalidUniqueIndexDoesNotIdentifyRows`.
