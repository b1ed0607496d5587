# Testing outside migrations and the assumptions

Three node processes served four threads for each of PostgreSQL 15, PgBouncer, MariaDB and MySQL. A third of the transactions added 1,000,000 and
rolled back. `psql` or `mysql` copied the maximum, so a copied million is a wrong result. Except behind PgBouncer, the command's account had only the documented privileges.

| The backfill ran | Wrong copies, before the fixes |
|---|---|
| Without `quorate migrate` | 15 of 24 |
| With it | 0 of 32 |
| After its `SIGKILL` | 0 of 40 |
| After a database crash during it, not behind PgBouncer | 0 of 30 |
| In a server-side loop, after its `SIGTERM` | **10 of 40** |
| In a grandchild that ignores `SIGTERM`, after the shell had ended | **23 of 40** |

## Fixes

- **A signal released the database.** The server continues a dead client's statement, and an orphan is no descendant. Waiting for the server's statements needs privileges
  to see other accounts. So the fence now stays after any signal. A program that hides a signal in another exit code, or loses its connection, is still taken to have ended.
- **An old majority committed in a database that the recovered group had reached.** Its running instance committed at least 6 transactions after the higher term was stored.
  A forced recovery makes the log index jump, and each commit reads the checkpoint anyway. A lead of 2^20 entries now repeats the claim, whose signed position halts the old group.
  Reading the term would need the leader's term in each commit, and a claim after each election. Two recoveries within 33 s, plus 1 s for each 32,000 entries between them, stay below the limit.
  A store of actions reads no checkpoint in a try, so it notices at its next batch; that was not run.
- **The DDL guard rejected migrations through the wrapper.** Flyway ran 34 scripts, with and without a transaction, under load. A key's change to `BIGINT` rebuilds foreign keys, which
  counted as new on the other table, as did those of a detached partition. Under REPEATABLE READ, `ATTACH PARTITION` failed, because the wrapper did not wait for the attached table. The guard now also skips the tables of migration tools, as the wrapper does.
- **Each DDL transaction listed all tables.** With 5,000 tables, creating and dropping a temporary table took 40 ms instead of 1.6 ms, in one run on a busy machine. Only `ALTER` lists them now, and a later run took 9.2 ms instead of 3.8 ms.

## Other observations

- `CREATE EXTENSION`, `pg_dump`, and `pg_restore` with `-1`, `-j3` or `--clean` passed with the guard, before its change.
- Under load, a transaction that created and then dropped an index deadlocked in two runs, and a new foreign key timed out once. Both failed cleanly.
- A node whose files were copied back from before the format switch served nothing, and its running client wrote nothing. It was recovering, so that did not exercise the witnessed position.
  By reading, a running client halts each group from which it had a reply after the backup.

## Changed tests

The replacements in [outside-migrations.md](../decisions/migrations/outside-migrations.md) keep the former assertions for `quorate migrate` and PostgreSQL's guards. On other databases an unguarded backfill
still copies an undone value, which is an assumption. The tests of [assumptions-review.md](assumptions-review.md) keep their steps and assert the actual result.

| Test | Change |
|---|---|
| `MigrateCommandTest#terminationEndsTheProgramAndThenReleasesTheDatabase` | It required the unsafe release, and now expects the fence |
| `RestoredGroupTest#laterDatabaseHaltsRestoredGroupBeforeAnotherGetsUndo` | Briefly required only that the write fails. A check found that weaker, and restored the test, since starting during an outage became opt-in |
