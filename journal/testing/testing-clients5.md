# Clients and connectors, commit 91dfbe14

A model ran these tests, on four cores, with PostgreSQL 15, MySQL 9.6, MariaDB 10.11, SQLite and Spring Boot 4.2.1.

Each find showed at least twice, and its control passed once. Causes come from reading or inference; none was confirmed with a patched build.
The scripts of 01, 03, 07, 08, 11, 12 and 13 ran with servers of their own. The case files of the others ran in the same runner against one long-lived set of servers.

## Finds, worst first

| Find | Result |
|---|---|
| 07 | With a failover URL of MariaDB's driver, a lost transaction counts as a failed statement. If the service handles that call, the commit lacks its debit, or the undo creates money: 100 becomes 130 |
| 11 | With Connector/J's `autoReconnect`, a local `commit()` returns although its writes are lost. The service need not see any error |
| 08 | Under MariaDB's `SIMULTANEOUS_ASSIGNMENT`, an upsert silently loses its update or stores an arbitrary value |
| 12, 09 | With the driver's `transactionReplay`, a commit lacks a write, a rollback keeps a debit, or an undo does not finish |
| 01 | Writes are accepted although the account cannot undo them, as an insert into a parent with an ungranted cascading child. The undo fails until a grant |
| 03 | A local `REPLACE` of a parent misses a child whose deletion is undone |
| 04 | Four unusual forms of query are not validated, such as an alias in SQLite's `WHERE` |
| 02, 05 | Inexact undos: a second counter that a non-strict server has clamped; a `SET` with an empty member |
| 06, 13 | Parked undos: a `date` that references a `timestamp`; phase two after a silent reconnect |
| 10 | Valid use fails: `FOR UPDATE` on a derived table; savepoints with pgJDBC's `cleanupSavepoints` |

## What held

- **Load** (`fault-load/run`): three node processes, and four Spring instances on two databases with restricted accounts. Orders use Spring Data JPA and JDBC, versions,
  pessimistic locks, reservable columns, local writers and try-confirm-cancel. Nodes were killed (also all at once), paused and cut off; services killed, terminated and paused;
  databases killed and paused; connections killed. The checker compares outcomes, totals, chains of read values and callbacks, and reported deleted rows in each run. It does not check the order of callbacks. No violation:
  - MySQL and MariaDB: 50 faults, 7,600 orders, 4,179 reported as committed.
  - PostgreSQL and MySQL, READ COMMITTED: 47 faults, 4,463 orders, 2,387 committed.
  - MariaDB with a failover URL, and MySQL with `autoReconnect`: 33 faults, 5,321 orders, 2,869 committed. These services handle no error and run no upsert, so they cannot show 07 or 11.
- `connection-cuts`: a lost request or response at each round trip of five kinds of transaction and their phase two, about 13,000 cuts in 19 configurations.
  It gave 11 and 12. Plain URLs of all three drivers passed. Two kinds of report were errors of the harness (a repeated confirm; a missing commit), and were gone after its repair.
- `read-comparison`: about 940 queries per database beside 24 undecided writes, 8,935 checks of a changed result. It gave 04; eight other reports were ties in `ORDER BY`.
- `write-pairs`: 6,661 pairs of writes on unique indexes, cascades, collations, counters and tables without keys. It gave 03 and 06. The other reports are a debit's guard that does not wait, a known issue.
- `repository-comparison`: 67 Hibernate and Spring Data operations on each of three servers, against `quorate.enabled=false`. Every rollback restored the rows; one operation is find 10.
- About 300 runs of unusual statements, 114 with restricted accounts and 116 with driver and session settings, against the bare drivers. They gave 01, 02, 05, 08 and 10.

## Leads

- Seen once: `padCharsWithSpace=true` makes MySQL refuse every table ("its table type is base table"). A debit of a NULL reservable value fails with 23514.
  On MySQL, `VALUES (5, v + 1)` for a key that refers to another column fails with 42S22. An account with column-level `SELECT` gets the server's denial, not 0A000.
  With `reWriteBatchedInserts`, PostgreSQL batches report counts instead of `SUCCESS_NO_INFO`.
- Not run: 07 where Spring or Hibernate itself ignores the error; a try-confirm-cancel store on a pool that selects a tenant's schema, whose statements are unqualified; a store whose account lacks `UPDATE`.
- Not tested: Boot 3.5, MySQL 8.0, MariaDB 11, PgBouncer, roles, TLS, real replica failovers, SQLite under faults.
