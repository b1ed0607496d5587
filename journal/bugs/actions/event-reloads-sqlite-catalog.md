# One event made later SQLite writes reload the catalog

**Found by.** A model that tested [the restoring of the generated key](event-replaces-generated-key.md).

**Symptom.** After one event and a further statement on its connection, the writes of a pool took 3 to 7 times the processor time.

**Cause.** Restoring `last_insert_rowid()` creates `temp.quorate_rowid`. `SqliteSchemaVersion` includes a connection's temporary definitions, so the catalog was reloaded whenever that connection alternated with another. Erasing a key after a replay creates the same table.

**Fix.** The version omits that table.

**Test.** `OutboxTest#restoredKeyAddsNoStatementToLaterSqliteWrites` counts the statements.

**Cost.** None.
