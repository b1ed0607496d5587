# A SQLite migration lost `PRAGMA defer_foreign_keys`

**Found by** a model, testing the real system. The migration guard had caused it.

**Cause.** The guard restarts a transaction before its first access. That resets the pragma, so a valid change of keys failed.

**Fix.** The guard reads the pragma before the restart and restores it afterwards.

**Test.** `MigrationTest#migrationKeepsDeferredForeignKeys`.
