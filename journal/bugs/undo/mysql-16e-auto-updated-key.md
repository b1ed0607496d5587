# An undo changed an auto-updated key column

A model found it while testing the released programs. A primary key with an `ON UPDATE CURRENT_TIMESTAMP` column got the time of
the undo.

## Cause

The undo assigned no key column.

## Fix

It assigns such a column to itself.

## Test

`MysqlUndoTest.undoKeepsAutoUpdatedKeyColumn`.
