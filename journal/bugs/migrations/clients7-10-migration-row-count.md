# A migration read the guard's ROW_COUNT()

**Found by** a model, testing the real system (clients7/10).

**Symptom.** After a `DROP`, `SET @row_count = ROW_COUNT()` stored -1.

**Cause.** The check for the undo table ran on the migration's connection. So did the guard's catalog queries before any statement that names a table.

**Fix.** Before a statement that calls `ROW_COUNT()` or `FOUND_ROWS()`, the check uses another connection, and the guard covers all tables, which needs no catalog.
Rejected: reading the catalog on another connection, which may have another default schema.

**Cost.** Such a statement waits for the writers of every table if it names one. `CREATE` and `ALTER` are exempt, because they mostly only store the call.

**Test.** `MigrationDiagnosticsTest`.
