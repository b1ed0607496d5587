# Test of three fixes in the starter and the migration guard

The tester is a model. It tested 2a8c220a for the changes 66a07fc5, ca5b7f31 and 40f5a5ff, with `quorate dev` (three nodes for migrations, otherwise one),
PostgreSQL 15, MariaDB 10.11, SQLite and Spring Boot 4 services. No commit is named "Guard migrations behind poolers, keyless additions and backfills";
40f5a5ff has those changes. "Regression" means that the case passes at 6c703680, which precedes all three.

## Finds

Each repeats, and has a control that passes.

| No. | Change | Kind | Result |
|---|---|---|---|
| 01 | 66a07fc5 | Gap | A result that combines the futures of two transactions gives 200 although the first rolled back |
| 02 | 66a07fc5 | Regression | `DeferredResult`s that are `equals` share an outcome: 200 after a rollback |
| 03 | 66a07fc5 | Gap | An asynchronous stage gives 200 before a rollback on a thread that the handler started |
| 04 | 66a07fc5 | Regression | After an attempt that only waited for a future, 10 of 1,000 committed retries give 500 |
| 05 | ca5b7f31 | Regression | A transaction commits after a caught failure of an upload's source |
| 06 | 40f5a5ff | Regression | PostgreSQL: an additive migration with a seed row and a keyless table fails under load |
| 07 | 40f5a5ff | Regression, and older | MariaDB: `CREATE TABLE AS SELECT` in another database stops undos; older: it blocks writes past every timeout |
| 08 | ca5b7f31 | Regression | A replica refuses a function call, `EXPLAIN`, `DECLARE` and `RESET` in a read-only transaction |

## What held

- **68 Flyway and Liquibase migrations under load** (`lib/migration_load.py`; SQLite only with Flyway and light load). 62 passed, and none copied an undone value.
  After 13,865 commits and 7,011 rollbacks, all sums were exact and no undo record remained. Of the six failures, two are find 06, two are its older variant with a backfill,
  and two on SQLite match the known issue of overlapping writers. A plain added column with a backfill failed on PostgreSQL at 6c703680, and now passes.
- 144 uploads through six request factories (`lib/upload_matrix.py`), compared with 6c703680: no changed checksum and no open temporary file. Nine redirected streams now arrive.
  One new failure is a lead below.
- The previous tester's scripts 01 to 06 all pass.
- Futures that commit and rollback listeners complete; stages of one transaction on Spring's executor; 40 coalesced requests beside an unrelated rollback.

## Changed tests (step 5)

These verdicts come from the diffs; the tester did not run the JUnit tests.

| Test | Verdict |
|---|---|
| `CallFaultTest.uploadStreamsAndFollowsTheOutcome` | **Weaker.** It required a rollback after a *caught* failure of the source. Now the exception leaves the transaction, which rolls back anyway. That hides find 05: restore the assertion. It also no longer requires streaming, which follows the changed design; the thread assertion and `largeUploadIsNotHeldInTheHeap` are a fair replacement, though the latter measures only the source's writes |
| `MigrationTest.ddlOfMigrationDoesNotBlockTheUndoThatItsBackfillAwaits` | **Stricter**: it must pass, commits, and checks the value |
| `MigrationTest` and `MigrationOverlapTest`, calls of `new MigrationGuard` | **As strict**: only a new argument |
| `EarlyResponseTest.stageOfEarlyFutureFollowsTheOutcome`, `earlyResultFromSharedStateFollowsTheOutcome` | **Stricter**: only `@ExpectedToFail` was removed |
| `SharedResultTest.timeoutResultIsSentWhileTransactionIsUndecided` | **Stricter**: same assertion, and a second case for a future |
| `LifecycleTest`, `LocalTransactionTest`, `AddedColumnTest`, `PgbouncerTest` | **As strict**: additions only |

## Not tested

Node kills, pauses and partitions; PgBouncer; MySQL; Spring Boot 3.5; results in a participant; listener buffers and tenant keys beyond the earlier scripts.

## Leads

- With the JDK client, an upload with an explicit `Transfer-Encoding: chunked` now gets 400 in a transaction, probably because it also gets a `Content-Length`. It passed before. Seen in one run, at three sizes.
- A replay of DDL would draw from an existing sequence twice, as for `ADD COLUMN ... DEFAULT nextval(...)`, and leave a gap.
- Each replayable DDL statement sums `pg_stat_xact_all_tables` once or twice, which should be slow with many thousands of tables.
- The cause of find 04 should also give 500 for a future in a bean's field beside an unrelated rollback; 40 tries did not show it.
