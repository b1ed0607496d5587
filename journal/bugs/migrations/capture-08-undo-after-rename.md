# After an unguarded rename, an undo restored a value into another column

**Found by.** A model that tested release 0.4. A column was renamed and a new one took its name, and likewise an enum value. No conflict was reported.

**Cause.** A record identified both by name alone.

**Fix.** It also stores each column's `ColumnIdentity`; see [column-identities](../../decisions/migrations/column-identities.md).

**Test.** `RecordedDefinitionTest`.

**Cost.** About 10 bytes and 2 more per column, for each table with an update or a delete in a record.
