# fixes22

A model tested c16b43d8, which contains 0020f559 and 156a5062 and became f48ecc53, and then 3f8f7044. The baseline was c552c87f.
The databases were PostgreSQL 15 and 18, MariaDB, MySQL and SQLite.

| Find | Regression | At 3f8f7044 |
|---|---|---|
| 01 A domain's check refused updates of other columns | yes | fixed |
| 02 The new row conditions failed local writes | yes | fixed |
| 03 An instance that started under `read_only` did not advance the undo sequence | no | fixed |
| 04 Four more checks reject the undo of an accepted write (wrong answer) | no | two are open and documented: a clock in a function, and a session setting |
| 05 The trial of the undo deadlocked about 95% of checkouts with a keyless table | yes | fixed |
| 06 The partial trial refuses a valid branch whose check reads another written table | yes | **open** |
| 07 The trial deadlocks 1 to 2% of MySQL branches that insert and update a parent with a virtual column | yes | **open** |

Without a directory, at 3f8f7044:
- A deferred foreign key's violation can be reported as 0A000 instead of 23503 (a regression; see 06).
- SQLite newly refuses every update of an adult's row under `CHECK (v > date(CURRENT_DATE, '-120 years'))`.
- `RETURNING /* c */ WITH /* d */ (OLD AS o)` still fails with 42601.

## What held
- The 16 cases of clients6/03 to 06 at both commits. At c16b43d8: operator6/03, 04 and 06, and 19 cases in Arabic and Persian locales.
- 108 of 119 schema cases at 3f8f7044, counting refusals that leave no change. Three of the rest are listed above. Four expected a version column to be restored, and two did not expect a correct refusal.
  One (`LOCK TABLES` with an alias) fails at the baseline too. In one, the delete of a row with an invalid virtual value fails with the server's error; it was not compared with the baseline.
- A running service recreated either MySQL procedure and MariaDB's sequence. The baseline applied a record with the new time zone mark, and so did a new instance in another zone.

## Changed tests (by reading)
- `RenamedSchemaTest`, `SkippedDefinitionTest`: additions only. `DatabaseMoveTest`: stricter, with two `@ExpectedToFail` removed.
- `MigrationOverlapTest`: as strict. It keeps its workload, timeout and assertion, loses `@ExpectedToFail`, and gains cases. The new `write.isDone()` cannot hide a failed write, because `write.join()` follows.
- `RejectedUndoTest`, new in f48ecc53: **one case is weaker** since 03b5de5c. A row that would violate its domain's clock check in an hour had to be refused; now only an expired row must be.
  The code gave that up too, as the journal says. The test that is expected to fail covers changed rows, not the clock. The other changes are at least as strict.

## Leads
- DDL that copies a child table under load (`ChildTableLocks`) was not run; only its statements were, without concurrent DDL.
- No node or database was killed or paused beyond the operator6 scenarios, and no separate phase-two account was used.
