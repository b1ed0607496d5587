# A database crash lost an applied undo

A model found it while testing the released programs. Phase two had borrowed a connection with `synchronous_commit = off`.

## Cause

Only the undo insert of a branch restored the setting.

## Fix

The transactions of phase two, the checkpoint and combined debits restore it too, also from `local`.

## Test

`PostgresqlUndoTest.undoCommitsSynchronouslyDespiteSessionSetting`.
