# Test of the JDBC fixes c4c08099, db18f88d, 134b9497, d78271e0, f3e51cbd, b8cb7a47, ac5cb4c0 and e6b32dba

The tester is a model. It tested 67340746 for about 17 minutes, against the bare drivers and 91dfbe14, with `quorate dev` (three nodes), MariaDB, MySQL 9.6, PostgreSQL and SQLite.

## Finds

Each repeated, and passes without its trigger.

| Find | Since | Result |
|---|---|---|
| 01 | c4c08099 | Connector/J `loadbalance://`, no fault: `LAST_INSERT_ID()` after an autocommit insert is another row's key, and wrong rows commit |
| 02 | db18f88d | The same URL, no fault: phase two fails batches continually, and throughput falls to between an eighth and a third |
| 03 | 134b9497 | After 17 parked undos, a thread's queries of restored rows, and then of any table, fail with 40001 |
| 04 | older | PostgreSQL: an undo still lacks `EXECUTE` for a partition's check, an array's domain or an operator |
| 05 | b8cb7a47 | MariaDB, MySQL: an insert is refused although every column of the child is granted |

## What held

- 6 loads of 15 s with a session killed every 150 ms, one per reconnecting URL (7,397 transactions): the rows equal the clients' record.
- 80 runs of diagnostics, failed batches, SQL transactions, DDL and read-only switches with plain and failover URLs. The differences were find 01, and a refusal of
  `SELECT FOUND_ROWS() FROM DUAL` after a plain query, for which 91dfbe14 wrongly returned 0.
- 119 runs of mixed foreign-key types, counters near their limits, upserts, SQLite strings, locking reads with subqueries and `autosave`. Six stopped on an error of the bare driver,
  and two debited NULL, which the wrapper rejects with 23514 (not compared with 91dfbe14). Ten locking-read runs, and the global `autosave` runs, ended early in a refusal of `DO` or of `SAVEPOINT` as text.
- 71 races of an undecided writer with aliases, quoted names, nested aggregates, `FOUND_ROWS()` or `REPLACE`: no undone value committed. Four expectations were wrong: MySQL's own `REPLACE` of the same key keeps children.
- 24 runs with restricted accounts, apart from 04 and 05.

## Changed tests

Judged by reading; they were not run.

| Test | Verdict |
|---|---|
| `RoundTripTest` (c4c08099) | As strict: still an exact count. It rises by 3 or 4, which the journal and docs/reference/sql-support.md record as the fix's cost |
| `DriverValidationTest` (d78271e0) | Stricter: the wrapper's failure must be an `SQLException` |
| `SkippedDefinitionTest` (ac5cb4c0) | As strict for its purpose: a locked table is not taken for dropped, and the wait must now be in the server. Weaker in one point: the timeout is now asserted for another table, so nothing bounds the lookup of the locked one. That is the intended change; a case with a short `lock_wait_timeout` would restore the assertion |
| `PausePoint` | One new accessor |
| `MysqlValidStatementTest`, `ReadAfterRollbackTest`, `ReadKeyTest`, `SqliteTest`, `EarlierReadTest`, `FoundRowsTest`, `LeastPrivilegeTest`, `UndoKnownIssueTest`, `UndoneDebitTest`, `DriverValidationTest` (f3e51cbd) | As strict: lines were only added |

## Not tested

d78271e0, f3e51cbd and e6b32dba were only read. No coordinator fault, database restart or real replica. The test of ac5cb4c0 was inconclusive, because concurrent cases blocked each other.

## Leads

- With `loadbalance://`, one transaction failed with "Unknown prepared statement handler (quorate_probe_N)". It did not repeat. Probes are prepared in one physical connection only.
- With `loadbalance://`, user variables are lost between autocommit statements, also at 91dfbe14; and a connection that phase two returns may keep its settings in another physical connection (not run).
- MariaDB, also at 91dfbe14: while a `RENAME` was blocked, a first update with `setQueryTimeout(1)` took 18 s, and first queries seemed to wait for DDL in other databases.
