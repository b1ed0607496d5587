# A new column of a table without a key does not wait after a write of its migration

**Found by.** A model, testing the real system (fixes17/02). Another confirmed it on PostgreSQL, MariaDB and MySQL.

**Symptom.** A migration runs `INSERT INTO region ...; ALTER TABLE tag ADD weight ...` while an insert into `tag` is undecided. Another transaction inserts a row that differs only in `weight`.
The undo is parked, and the rolled-back row stays until the operator deletes it.

**Cause.** `MigrationConnection.runLogged` skips the wait once the transaction cannot be restarted, because its locks could block the writers that it would wait for.

**Open.** The unconditional wait [failed migrations under load](../undo/fixes9-02-undo-deletes-keyless-row.md). Not tried: a bounded wait after which the DDL continues, and,
on MariaDB and MySQL, waiting after the commit that the DDL implies.

**Test.** Expected to fail: `AddedColumnTest#undoAfterDdlThatFollowsAWriteOfItsMigrationIsNotParked`. It passes without the migration's insert.

**Closed.** The DDL now [always waits](../../decisions/migrations/outside-migrations.md).
