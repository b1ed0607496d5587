# SQLite's definitions ignored the state of a connection

A model found it while testing the released programs. After an import with `PRAGMA foreign_keys = OFF`, a rollback lost cascaded
rows.

## Cause

A definition was cached for all connections under the schema version of the file, although the pragma is per connection.

## Fix

The version includes the pragma and the temporary schema. A generation records the version under which each definition was loaded,
and a writer with another one replaces it. Loading foreign keys regardless of the pragma was rejected: it is off by default, and
such databases have orphans. Cost: connections that differ reload definitions in turn.

## Test

`SqliteUndoTest.cascadeIsUndoneAfterWriteWithoutForeignKeys`.
