# fixes23

A model tested the changes of `quorate-jdbc` from 32e22e77 to 36f493ed, and then 9a93ee01 (which contains 11c1bd5e). The baseline was c552c87f.
The databases were PostgreSQL 15 and 18, MariaDB, MySQL and SQLite. No find needs a fault. Each repeated, and its control passed. Causes come from reading.

| Find | Regression | At 9a93ee01 |
|---|---|---|
| 01 The undo of an insert and update with an explicit `FTS_DOC_ID` is rejected (wrong answer) | no | fixed: the write is refused |
| 02 A SQLite `CHECK` with the clock and a literal like `.5` fails writes, also local ones | yes | fixed |
| 03 The trial of an undo fires another table's deferred trigger twice | yes | fixed |
| 04 `setMaxRows` hides an error from `SHOW ERRORS` on MariaDB | yes | fixed |
| 05 The trial deadlocks 36 to 39% of one workload on MySQL and MariaDB, and 1 to 5% of another on MySQL | yes | fixed: 0 of 1,600 |
| 06 PostgreSQL's trial uses the session's `xmloption`, and refuses a restorable row (low) | yes | **open** |

Without a directory, at 9a93ee01:
- The fix of 05 drops the trial for MySQL's virtual columns, so a row with an invalid virtual value is unguarded again (from the diff). It has a test that is expected to fail, but **the README's known issues omit it**.
- A delete is now refused for a column `FTS_DOC_ID` without a full-text index. The baseline undid it.

## What held
- One 90 s fault load on four databases at 36f493ed's code: 3,377 transactions, 1,583 reported as committed. It had 6 kills and pauses of nodes and services, 516 killed sessions, and 1,140 interrupts, cancels and aborts. No violation.
- 67 of 72 schema cases at 9a93ee01, counting refusals that leave no change. Four of the rest have wrong expectations, and fail at the baseline too.
  In one, the wrapper reports an error that Connector/J loses under `setMaxRows`. 19 further cases of document ids, empty geometries and quoted names passed.
- 24 of 27 concurrent workloads on MySQL and PostgreSQL at 36f493ed; the others are find 05. The scripts of fixes20/01, 02 and 04 pass.

## Changed tests (by reading)
Every test that existed at c552c87f is at least as strict.
- `DatabaseMoveTest` is stricter: it lost two `@ExpectedToFail`. `ReadKnownIssueTest`, `SkippedDefinitionTest` and `UndoKnownIssueTest` only gained tests.
- Newer than the baseline and as strict: `PoolSettingsTest`, `FailureDiagnosticsTest`.
- Newer than the baseline and **weaker** than their first versions, because fixes were undone: `ReplayedOverwriteTest` has three cases that are now expected to fail, which the README lists.
  `RejectedUndoTest` now expects the virtual column's case and the expiring domain's case to fail.

## Leads
- Find 06 with a `money` column under another `lc_monetary`; no such locale is installed.
- A MariaDB row with a `NOT NULL` spatial column and any empty binary value still gets the trial that can deadlock (from reading).
- Read but not run: the `recover` commands, the repeated sequence advance, the `ForkJoinPool` waits, and a separate phase-two account.
