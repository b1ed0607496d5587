# Test of 8179dae0, 1f3415dd, 57dc11e1, 01ee2305 and 24e51995

The tester is a model. It tested 6058e0ea for about 10 minutes, with real nodes, PostgreSQL, MariaDB, MySQL and Spring Boot services. It found no lost data.

## Finds

| No. | Since | Result |
|---|---|---|
| 01 | 8179dae0 | 500 for a committed retry, if its first attempt waited for a future with a stage of more than 1 s |
| 02 | older | PostgreSQL: a locked partition blocks statements on the other partitions. Availability only |

## What held

- 10 cases of read-only switches, commits and rollbacks with five failover URLs, and 2 of warnings and `ROW_COUNT()`.
- The cases of fixes15/04 and 05, and a table with enum arrays, `name`, `point` and `citext`.
- The scripts fixes13/08, fixes14/03, fixes16/01, fixes16/02, fixes17/01 and operator5/03. fixes17/04 fails only for `SELECT INTO`, a known issue.
- MariaDB: a copy under another name without the sequence, with three pending undos (`held/`). The copy was made with SQL, because `mariadb-dump` is not installed.

## Changed tests (step 5)

| Test | Verdict |
|---|---|
| `transactionThatOnlyWaitsForFutureDoesNotDecideTheResult` | **Weaker.** The completing thread was held until `join` returned; now it is released once the waiter pauses, so the timeout path is no longer reached. The previous version fails at 6058e0ea (run once), and find 01 shows that on the real system. Keep it as a second case, marked as expected to fail unless 01 is fixed |
| `PausePoint` since 91dfbe14 | **As strict**, by reading: one accessor, and `execute("COMMIT")` also counts as a commit. No pause was removed, and no timeout changed |

## Not tested

Merged undos (more than 10,000), node faults, and loads. operator5/05 was stopped by the tester's limit of 100 s after three races, so it has no verdict.

## Leads

- MySQL, also at 67340746: `SHOW WARNINGS` is empty after a duplicate-key error in autocommit mode.
- After a caught duplicate-key error, the next write (`INSERT IGNORE`) of the global transaction failed with `TRANSACTION_CLOSED`, on all five failover URLs. Not compared with older code or a plain URL; it may be intended.
