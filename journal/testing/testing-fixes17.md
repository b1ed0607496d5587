# Test of fixes for asynchronous results, DDL beside undos, and failover drivers

The tester is a model. It tested 673d82cd for the changes 0941f0fa, 681678c9, d45fbfcb, 36b8dcb1, cf502013, 9eb49791 and 1f3415dd, with `quorate dev`, PostgreSQL, MariaDB, MySQL and Spring Boot 4 services.
"Regression" means that the case passes at 2a8c220a.

## Finds

Each repeats, and has a control that passes.

| No. | Regression of | Result |
|---|---|---|
| 01 | 0941f0fa | 200 after a rollback, if the transaction waits for a future that its own task completes behind a slow callback, or calls `obtrudeValue` |
| 02 | 36b8dcb1 | MariaDB: a keyless addition after other DDL does not wait, and a rolled-back row stays. 0c8dfe92 fixes that (retested). Directly after a write it remains, as documented, on MariaDB and PostgreSQL |
| 03 | 0941f0fa | 500 for a committed order, if its request started a worker on which another request's order rolls back |
| 04 | 0941f0fa | A replica accepts `COPY FROM` and `EXPLAIN ANALYZE CREATE TABLE AS`, which survive the rollback. `SELECT INTO` did before too |

## What held

- The earlier scripts fixes13/05, 07 and 08, and fixes15/01, 02 and 03.
- Ten transfer loads through five failover configurations, half with killed sessions: 2,821 transactions, exact sums and no remaining undo record (`lib/driver_load.sh`).
- 26 of 29 cases of `lib/driver-cases.txt`, eight of them with a child table that DDL locks during its parent's first load. Two others set `transactionReplay`, which is refused; one loses its connection in `SET NAMES latin1`, probably by the driver's own rule.
- At 3e3e1cbf, three Flyway migrations under load on MariaDB: 531 commits, 253 rollbacks and exact sums.

## Changed tests (step 5)

These verdicts come from the diffs; the tester did not run the JUnit tests.

| Test | Verdict |
|---|---|
| `SkippedDefinitionTest`, the existing case | **Weaker**, with the design. It required that a locked possible child fails the load; now it loads the locked table itself. Add a case for a locked child, such as `locked-child-delete-cascade` |
| `ReadAfterRollbackTest.backlogOfUndosTakesABoundedNumberOfPolls`, renamed | **Weaker**, with the design: 30 polled ids instead of 17. It no longer reaches a merge, so no query in it meets a merged undo; `PendingUndosTest` is the replacement |
| `CallFaultTest.uploadStreamsAndFollowsTheOutcome` | **Stricter**: a caught failure must roll back again. It no longer checks the exception's message |
| `UploadStreamingTest.templateSubclassStreams` | **Stricter**: `@ExpectedToFail` was removed |
| `SharedResultTest`, `EarlyResponseTest`, `LifecycleTest`, `MigrationOverlapTest`, `DriverFailoverTest`, `PausePoint` | **As strict**: added cases and their support |

## Not tested

Node faults; a backlog above 10,000 undos; migrations on MySQL; Liquibase. 681678c9, d45fbfcb and cf502013 were only read.

## Leads

- After a killed session, `jdbc:mariadb:sequential` failed a statement with "Unknown prepared statement handler (quorate_probe_N)". The data was right.
- With session kills every 150 ms, `jdbc:mysql:loadbalance` refused 834 of 944 transactions in one run as "The database is unreachable", although it was up.
- On MariaDB, the scan for foreign keys seems to wait 1 s for each locked table of the server, and not 1 s in total.
