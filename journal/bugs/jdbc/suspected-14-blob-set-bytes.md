# A write through a Blob survived a rollback

A model found it while testing the released programs. On PostgreSQL, `getBlob(1).setBytes(...)` was neither refused nor undone.

## Cause

The driver's `Blob` writes through the physical connection.

## Fix

`LargeObjectGuard` refuses the mutators of pgJDBC's `Blob` and `Clob` in a global transaction, as `lo_put` is refused.

## Test

`PostgresqlUndoTest.writeThroughBlobIsRefused`.
