# A backfill waited for writers that its own DDL had blocked

**Found by** a model, as a rare race. Another ran six writers of two tables against PostgreSQL, and `ADD COLUMN` followed by `UPDATE` failed with 40001 in 8 of 8 runs.

**Cause.** `ADD COLUMN` keeps its table locked until the commit. The backfill waited for records whose undos, or whose transactions' next branches, needed that table.

**First attempt.** Additive DDL took its table's migration lock in advance. That fixed one table without foreign keys (4 of 4), but no table with them (0 of 4) and no pair of tables (0 of 8).
It also slowed migrations without a backfill, on SQLite from under 2 s to 5-13 s. Locking all tables in advance would stop all writers during a long `CREATE INDEX`.

**Fix.** `MigrationDdlLog` holds the DDL with which a transaction began. If a later statement is blocked, the DDL is rolled back to a savepoint, the tables of all these statements
are locked, and the DDL runs again. The same load then passed 12 of 12 runs in 1.5-4.8 s, and no writer failed. A write through an object of the driver would be lost
by that rollback, so the log ends if the server's count of written rows has changed between statements.

**Cost.** A savepoint, and two queries per DDL statement. In a blocked migration, the DDL runs twice.

**Still open.** A backfill cannot be repeated, because the client has its row count. So a second backfill of another table can still wait for writers that the first one blocks.
SQLite has one lock, which stops phase two as well as new branches, so its backfill fails while writers overlap without a pause (0 of 9 runs). Both fail before any change is committed.

**Test.** `MigrationTest#ddlOfMigrationDoesNotBlockTheUndoThatItsBackfillAwaits`, which was expected to fail, and `MigrationOverlapTest#backfillSucceedsIfEarlierDdlBlocksTheWriterOfAnotherTable`.
`BlockedBackfillTest` runs Flyway and Liquibase.
Expected to fail: `MigrationOverlapTest#backfillSucceedsIfEarlierBackfillBlocksTheWriterOfItsTable`, `MigrationTest#sqliteBackfillExcludesNewWriters`.
