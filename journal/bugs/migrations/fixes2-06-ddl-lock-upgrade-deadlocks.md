# Guarded DDL deadlocked with a transaction that read and then wrote

A model found it while testing the migration guard. On PostgreSQL, `MigrationLock` held `EXCLUSIVE` while `ALTER TABLE` waited for a
reader, so that reader's next write closed a cycle.

Fix: the guard takes no table lock any more; see `journal/bugs/migrations/k19-migration-overlaps-branch.md`.

Test: `MigrationOverlapTest#readerCanWriteWhileDdlWaitsForIt`.
