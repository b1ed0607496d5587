# A script that locked its table always failed under load

**Found by** a model that tested the real system. Release 0.4 has it too.

**Cause.** `LOCK` waited for no writer. The next guarded statement waited for writers whose undos that lock blocked. `mysqldump` writes such scripts.

**Fix.** On a migration's connection, `LOCK` is guarded like DDL on its tables. An application's own `LOCK` is unchanged.
That alone did not fix the reproduction: a statement inside `/*! ... */` counted as unknown, and waited for the writers of all tables, which were waiting for the lock. It now has the effects of its content.

**Test.** `MigrationRaceTest#tableLockWaitsForWriters` and `#versionCommentOfADumpWaitsOnlyForItsTable`.

**Cost.** A migration's `LOCK` waits for the undecided writers of its tables. At first it [failed at the timeout](table-lock-fails-beside-long-writer.md).
