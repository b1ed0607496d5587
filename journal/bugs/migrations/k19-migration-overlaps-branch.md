# Queries, procedures and some DDL of a migration overlapped undecided writes

**Found by.** The model that wrote the first guard, which listed these gaps. Another found clients3/16 on the real system: under READ COMMITTED,
a backfill on MariaDB and MySQL skipped a row whose write was then undone.

**Cause.** The guard relied on table and row locks. A procedure names no table, `CONCURRENTLY` and `RENAME TABLE` cannot run under a table
lock, and InnoDB releases the locks of unmatched rows. Queries, and tools with their own URL, had no guard.

**Fix.** A migration takes advisory locks (`MigrationKeys`) for its tables, or one for all. A branch checks them before it commits, and otherwise
rolls back, waits and is replayed. Phase two ignores them, so the records drain. MariaDB and MySQL have no shared advisory lock; there the check
reads `quorate_checkpoint`, and the migration waits for that metadata lock once. Migrations run at READ COMMITTED, so that no snapshot predates a
lock. `MigrationDataSource` guards Flyway and Liquibase with their own URL.

Rejected: locking `quorate_undo`, which also stops its draining; and a global lock, which every branch would have to reserve.

**Cost.** A round trip in a transaction's first branch on a table. Global writes wait during `CREATE UNIQUE INDEX CONCURRENTLY`, and in all tables during a
procedure or a backfill with foreign keys. A branch that cannot be replayed fails with 40001.

**Still open.** A tool outside the service bypasses the wrapper. Its query is the same to the server as any other client's, and only a lock that
each branch held until the decision could stop it, which would be two-phase commit in the database. `UndoKnownIssueTest#migrationOutsideTheServiceCopiesNoUndoneValue` is expected to fail.

**Behind PgBouncer** a session lock could be left in another client's session, so statements that cannot run in a transaction at first only waited there. An idle
transaction on a second connection now holds their lock. It must have no snapshot, for which `CREATE INDEX CONCURRENTLY` would wait
(`PgbouncerTest#noBranchCommitsDuringStatementOutsideTransaction`).

The test also showed `journal/bugs/spring/spring-migration-user-without-url.md`.

It then failed once with `SQLITE_BUSY_SNAPSHOT`: another instance had stored a checkpoint between Liquibase's catalog query and its DDL. A migration's
transaction that has read no table of the application now starts again in that case (`MigrationTest#checkpointAfterCatalogQueryDoesNotFailMigration`).

**Test.** `MigrationOverlapTest`, `MigrationTest#queryOfMigrationToolDoesNotReturnUndoneValue`, `RollingMigrationTest`.

**Closed** by [`quorate migrate` and the guards](../../decisions/migrations/outside-migrations.md).
