# The server did not accept an existing row again

**Found by.** A model, testing the real system (clients6/06).

**Symptom.** A rolled-back delete or update stayed, in the cases below.

**Cause.** The wrapper assumed that a stored row is valid, unless one of the table's own checks was unvalidated or read PostgreSQL's clock.

**Fix.** The write is refused.

| Case | Detection |
|---|---|
| A clock in a domain's check or in SQLite's; an unvalidated check of a partition | A condition on the before image |
| A PostgreSQL check that calls a stored function that is not immutable; a virtual column on MySQL; `FTS_DOC_ID`; a `NOT NULL` spatial column on MariaDB | A trial of the undo |

A condition would be wrong for the second group: a function can count the row itself, or raise an error in a local write.

**Cost.** A branch that updates or deletes rows of such a table runs its undo once before it commits.

**Still open.** The trial is omitted if the account lacks a privilege of the undo, or if a written table has code that is declared safe, whose effects could outlast the trial. It also cannot foresee that
the rows which a check's function reads change before the undo. Those undos are parked.

**Test.** `RejectedUndoTest#deleteOfUnrestorableRowIsRefused`, `#deleteOfExplicitDocumentIdIsRefused`. Expected to fail: `#undoSucceedsAfterTheInputOfACheckHasChanged`.
