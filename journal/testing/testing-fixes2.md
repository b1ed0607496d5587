# Test of 558470d, 1cf3060, 9b9ae2c, 99d2d31 and 60d068c, at 0aa1ca8

A model ran these tests.

| Find | Result, worst first | Commit |
|---|---|---|
| 01 | In a rolling upgrade, an instance of 0.2 parks 20 of 20 undos of 0.3 | 9b9ae2c |
| 09 | A temporary table commits half of a failed Liquibase change set | 9b9ae2c |
| 02 | `setClob` throws for MariaDB's own `Clob` | 99d2d31 |
| 05 | A `created_at` trigger makes its table unwritable in global transactions | 1cf3060 |
| 03 | `DROP TABLE IF EXISTS a, missing` and `DETACH PARTITION CONCURRENTLY` fail | 9b9ae2c |
| 07 | A `WebClient` filter turns a handled 404 into a rollback | 60d068c |
| 08 | `currval(pg_get_serial_sequence(...))` turns a lock wait into 40001 | 99d2d31 |
| 04 | `DROP TEMPORARY TABLE` commits the open transaction | 9b9ae2c |
| 06 | The DDL guard's lock upgrade aborts a reader that then writes | 9b9ae2c |

Each failed at least twice, and its control passed once. The cases of 02 to 09 passed once on bee8636. For 03 to 05, the control, bee8636 and
one failing run used one concatenated case file. Causes come from reading; none was confirmed with a patched build.

## What held

- 96 case runs on each release (a case on one database; most have several statements), compared with the bare driver or with expected rows.
  - First set, 51: 28 passed, 6 of them by the refusal of find 05. The other failures are the finds, the observations below, or cases
    that also failed on bee8636, mostly because an invalid or refused statement of mine ended the transaction.
  - Second set, 45, which repeats most of those statements separately: 44 passed, and one is find 08.
- They cover 25 forms of locking reads, 18 upsert statements (at two isolation levels on MariaDB and MySQL), `MERGE`, `REPLACE`, writes
  that read views, deterministic triggers, and replays after a lock wait with generated keys, variables and C functions. No undo was inexact.
- 28 of 40 large object checks passed; the other 12 are find 02.

## Changed tests (by reading; I ran no unit tests)

Less strict:

1. `VersionColumnTest` declares the triggers of `item` safe. `triggerThatReservationFiresIsNoConflict` no longer covers an undeclared
   trigger, and the declaration exempts the trigger's columns from the undo's comparison. This follows the new refusal.
2. `RoundTripTest` expects more round trips; on PostgreSQL 2/2/3 became 5/4/6. changed-tests.md says 3/3/5 and "+1 per borrow". The counts are still exact.
3. `PausePoint` never pauses at the namespace query, nor at `setAutoCommit(true)` before a statement, so no sweep pauses at these calls.
4. `TccParticipantTest#swallowedFailureOfTry...` forces the last 12 cancels by SQL, so it does not check their schedule. The first 11 are checked as before.

As strict or stricter: `OwnRowTriggerTest`, `ConcurrentCallChangeTest` (0A000 became 40001; the ledger is still checked), `PostgresqlImplicitCallTest`,
`PostgresqlDefinitionTest`, the DDL sweep of `NonTransactionalWriteTest`, `LeastPrivilegeTest`, `LockingReadTest`, `RelayTest`, `GroupStateTest`,
`FailoverPropertiesTest`, `DeferredLockTest`, `LocalTransactionTest`, `EarlyResponseTest`, `OperatorCommandsTest`, `PhaseTwoTest#conflictKeepsItsLocks...`.
fixes1 has reported `idleDatabaseStoresNoCheckpoints`.

Not reviewed: `UndoneReadTest`, whose listed change is not in 0aa1ca8, and the scripts operator/16 and mysql/18.

## Observations (one run each) and leads

- A modification time named `mtime`, `date_upd`, `write_date`, `edited_at` or `ts` makes a table with its trigger refused. bee8636 accepted them.
- SQLite: guarded DDL returns another update count than the driver. MariaDB and MySQL: the invalid `FOR UPDATE LIMIT 1` now runs.
- Not run: a branch id of 0.2 has a random lowest bit, which 0.3 reads as "receipted". A transaction with a receipted call and a
  0.2 participant that joined through `getHeaderValue` should often roll back with `RECEIPT_MISMATCH`.
- Not run: on PostgreSQL, a migration's backfill locks the tables that it only reads in `EXCLUSIVE` mode, which needs a write privilege.
- Not run: on MariaDB and MySQL, `MigrationConnection` needs a second pooled connection; and `LOCK=NONE` DDL now runs under `LOCK TABLES ... WRITE`.
- I ran no load with node faults. 60d068c got a reading and one scenario; executors, gRPC and Feign were not run.
