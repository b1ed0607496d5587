# The server did not accept an existing row again

**Found by.** A model, testing the real system (clients6/06).

**Symptom.** A rolled-back delete or update stayed, in the cases below.

**Cause.** The wrapper assumed that a stored row is valid, unless one of the table's own checks was unvalidated or read PostgreSQL's clock.

**Fix.** The write is refused.

| Case | Detection |
|---|---|
| A clock in a check of SQLite | A condition on the before image |
| A PostgreSQL check that calls a stored function; a check of a domain or a partition that is unvalidated or reads the clock; an empty value in a table with a `NOT NULL` spatial column on MariaDB | A trial of the undo |
| A deleted or changed `FTS_DOC_ID` | The images. A trial missed the ids of its own transaction (fixes23/01) |

A condition would be wrong for the second group: a function can count the row itself, or raise an error in a local write.

The first version tried the whole record. Its undo of an insert into a table without a key locked that table, and 95% of the branches deadlocked (fixes22/05).
`UncertainChanges` now selects the tables in question, and those linked to them by a referenced value that the branch has changed.
That refused a branch which had also changed the rows that a check reads (fixes22/06), so the whole record is tried before a refusal. A row that the branch has inserted
causes no trial, in which 1 to 2% of such branches had deadlocked on MySQL (fixes22/07). This trial leaves deferred constraints alone, because `SET CONSTRAINTS` fired the
deferred triggers of other tables twice (fixes23/03). SQLite's condition at first took the point of `.5` for a qualifier (fixes23/02).
A trial on PostgreSQL now has the input formats of phase two; the session's `xmloption` had caused a refusal (fixes23/06).

**Cost.** A branch that updates or deletes rows of such a table runs its undo once before it commits.

**Still open.** These undos are parked (fixes22/04).

- MySQL: the row has an invalid value in a virtual column that was added without validation. A trial detected that, but after two corrections still deadlocked up to 39% of the branches
  on tables with any virtual column (fixes23/05), and was removed. Reading the warnings of the image's query was not tried.
- The trial is omitted if only phase two has a privilege of the undo, or if a written table has code that is declared safe, whose effects could outlast the trial.
- A check can pass in the trial and fail in the undo, because of other rows, a session setting, or a clock in a function, a domain or a partition. PostgreSQL cannot skip a check, so no undo exists then.
  Refusing every such table would stop the many writes whose undo succeeds, as the [first attempt for domains](clients6-03-unvalidated-constraint.md) did.

**Test.** `RejectedUndoTest#deleteOfUnrestorableRowIsRefused`, `#deleteOfExplicitDocumentIdIsRefused`, `#trialCoversOnlyTheTablesOnWhichTheUndoDepends` and the other tests of the trial. Expected to fail: `#undoSucceedsAfterTheInputOfACheckHasChanged`, `#deleteOfRowWhoseDomainWillExpireIsRefused`, `#deleteOfRowWithInvalidVirtualValueIsRefused`, `#deleteOfUnrestorableRowIsRefusedDespiteSafeTrigger`.

The open cases are decided in [rejected-undos.md](../../decisions/undo/rejected-undos.md).
