# Review of 3a2e589e, 4e729f67 and 32e22e77

A model tested b6717aaa and 32e22e77 on five cores, against c552c87f. No find needs a fault. Each repeated, and its control passed. Causes and commits come from reading, not from a bisection.

## Finds, worst first

| Find | Regression of | Result |
|---|---|---|
| 01 | 3a2e589e | Lost update on PostgreSQL. After SQL has set a level, `getTransactionIsolation` describes a connection that a lock wait returns. Spring skips its setter, and a REPEATABLE READ transaction runs at READ COMMITTED |
| 02 | 3a2e589e | PostgreSQL: the action store does not start if its tables are in a later schema of the search path |
| 03 | 32e22e77 | After a request's scan, its write to another table waits or fails with 40001 for writers that began after the scan. A deliberate cost, but not in the known issues |
| 04 | 32e22e77 | A replayed increment fails with 40001 if it is a `MERGE`, or sets a `bigint` modification time |
| 05 | 3a2e589e | Low: `SHOW ERRORS` is empty with Connector/J's `setMaxRows`, and `@@error_count` is 0 with `max_error_count=0` |
| 06 | none | Low: clients6/09 remains for a bound timestamp beside a counter. The commit documents an exception for it |

## What held

- **Load** (`fault-load/run`): four runs, each on four databases, with HikariCP, Tomcat JDBC, DBCP2, and `sequential` and `loadbalance` URLs; one run on 32e22e77. 7,625 transactions, 3,323 reported as committed.
  19 kills and pauses of nodes and services, 1,549 killed sessions, and 3,668 interrupts, cancels and aborts. No wrong outcome, total or read value, no hang, and no leaked property in 4,837 borrows.
- 32 combinations of database, pool and autocommit default: seven setters, a confirm and a cancel each. After all sessions were killed, at most two transactions failed, and none as "unreachable".
- Debits of NULL: 12 of 12 runs. No commit after a failed statement silently lost a write that the driver keeps.
- The scripts of clients6/01 and 09 pass, as do 11 of 11 further replayed overwrites.

## Changed tests

All are as strict as before. `DriverValidationTest.sqlCommitAfterFailedReadOnlyWriteHasResultOfBareDriver` only lost `@ExpectedToFail`; the README still lists that issue.
`DriverFailoverTest`, `MysqlValidStatementTest`, `PostgresqlDefinitionTest`, `ReservationTest`, `SessionKnownIssueTest`, `SessionSourceTest` and `EarlierReadTest` only gained tests. This comes from the diffs; they were not run.

## Leads

- The load still had 27 false "unreachable" errors: 24 on SQLite ("database connection closed"), two on PostgreSQL and one on MySQL.
- MySQL: `INSERT INTO pair SET amount = 3, id = pair.amount + 1` still fails with 42S02, and `SHOW WARNINGS` is empty after a failed autocommit batch.
- MariaDB's driver keeps a new `setClientInfo` key after the reset, as before.
- Errors under Connector/J's `useCursorFetch` gave one `ArrayIndexOutOfBoundsException`. The bare driver fails intermittently there too, so it is not attributed.
- Not tested: `MigrationConnection.close`, a tenant's pool, PgBouncer, and a real database outage.
