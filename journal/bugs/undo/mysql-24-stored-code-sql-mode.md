# Stored code of another sql_mode wrote without an undo

A model found it while testing the released programs. A trigger with `UPDATE "total"`, created under `ANSI_QUOTES`, was accepted.

## Cause

Bodies were parsed under the pool's mode, where that name is a string.

## Fix

A body counts as unknown if its own mode has another grammar, or reads one of its quotes or backslashes differently.

## Test

`MysqlUndoTest.storedCodeOfOtherSqlModeIsRefused`.
