# fixes7, at 3b07be35

A model ran these tests. Its scripts are not in this repository.

Each find failed at least twice, and its control passed once. Worst first.

| Find | Result | ea2fa63c |
|---|---|---|
| 01 | Flyway or Liquibase with its own account and `default-schema` is unguarded, and copies an undone value | Not run |
| 04 | SQLite: a debit of a fractional balance commits -19.5 | Passes |
| 10 | Functions in DDL, a default that reads a column, and `SET STATEMENT` copy an undone value | Not run |
| 08 | An added column blocks the undo of a keyless cascading child | Fails |
| 02 | The startup fails if Flyway's URL has no database or schema yet | Passes |
| 06 | `DROP INDEX CONCURRENTLY` fails the branches of all tables (documented) | Passes |
| 03 | SQLite: a pending record fails a Flyway backfill | Fails |
| 05 | Flyway's account needs SELECT on `quorate_undo` | Passes |
| 07 | MariaDB, MySQL: a reader of `quorate_checkpoint` fails guarded DDL | Passes |
| 09 | SQLite: empty generated keys; `getMoreResults` after ATTACH | Fails |

## What held

- `migration-load`: 24 backfills on each of three servers, 1,569 transactions, paused nodes (no kills or partitions). No undone value in 576 samples, and exact balances.
- 288 random MySQL JSON documents; 72 trigger runs, undone or refused; 130 SQLite row id cases, apart from 09 and the `_rowid_` observation.
- The checkpoint read with old snapshots, isolation levels set by SQL, roles in local writes and `LOCK TABLES`.
- operator2/02 and operator3/01, 04 and 05 pass.

## Changed tests (read, not run)

| Commit | Test | As strict? |
|---|---|---|
| 1cf4667e | `BarrierExpiryTest` to `BarrierRetentionTest` | No: one MariaDB case replaces four on all products. Justified, since the expiry is gone. No case has a try-confirm-cancel barrier |
| | `DatabaseBindingTest` | Yes for the flag. The assertion of an inherited undo went with its scenario; justified |
| 2544f0cc | `RoundTripTest` | No: one more round trip, still exact. Justified by the checkpoint read |
| | `InPlaceRestoreTest` | Stricter: all products, the rows, and no expected failure |
| | `ReplicationTest` | Yes; a new argument |
| ac6c5d7d | `readerCanWriteWhileDdlWaitsForIt` | Stricter: the same assertion must now pass |
| 193b3dfa | `TccParticipantTest`, `KnownIssueTest` | Yes: the record must survive 32 cancels, with an exact count of calls. That covers the removed expected failure |
| adffb7b4, 10e0c1fb, a8559b1b | `MysqlUndoTest`, `RollingMigrationTest`, `MigrationTest` | Stricter; additions |
| 1739dc51 | `SqliteUndoTest` | Yes: one more statement, which changes the seeded sequence, and another source of the stale count |
| 5d6ea950 | All | Yes; formatting. The other commits only add tests |

## Replaced scripts

- **operator/16** (run: rebound 100;130, previous 0;130). Its expectation is obsolete, since credits are no longer deferred. The test is stricter for the undo (no parking, also PostgreSQL).
  It is weaker otherwise: no committed credit, and no order that is pending before the rebind. The fix does not justify that; keep the script with `0;130`.
- **mysql/18, new-unique-index** (read). The replacement is justified, since the DDL now waits. `MigrationTest` is stricter on the DDL and the restored row, but has no insert of the duplicate during the wait.
- **operator3/06** (run: `keyless_changed` keeps 1|7). `RepairTest` is weaker. The refusal is justified, since a changed keyless row cannot be identified.
  `doesNotContain("1,10")` is not: it would pass if the outside writer's row were deleted. It should assert the exact rows, and that `keep` or `retry` then ends the order.

## Observations and leads

- Also at ea2fa63c: a keyless SQLite table with a column named `_rowid_` is not undone; a keyless MySQL undo can delete the row whose JSON differs only in a number's type;
  `UPDATE ... ORDER BY ... LIMIT` with a 3 MB document runs out of sort memory; MySQL's `FOUND_ROWS()` differs after an update.
- Seen once: Liquibase's `drop-first` with its own URL fails after it has dropped `quorate_undo`. At ea2fa63c it started on MariaDB.
- Not tried: real standbys and slots; `findResourceDialect` when the two URLs name different MySQL databases; a Java migration with two PostgreSQL connections, which may block each other;
  `PRAGMA defer_foreign_keys`, which the rollback of a8559b1b would reset; barriers and endless cancels under load.
