# The write of a SQLite TEMP trigger survived a rollback

A model found it while testing the released programs. A stock stayed debited.

## Cause

The catalog read only `main.sqlite_schema`.

## Fix

It also reads `temp.sqlite_schema`, which is part of the version; see bug-postgresql-16-sqlite-connection-state.md.

## Test

`SqliteUndoTest.temporaryTriggerIsRefusedDespiteCachedDefinition`.
