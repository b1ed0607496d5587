# A trigger that sets `created_at` on an insert made its table unwritable

A model found it while testing the fix in `journal/bugs/undo/suspected-k15-trigger-corrupts-undo.md`. On PostgreSQL, one function for inserts and
updates set `created_at` under `IF TG_OP = 'INSERT'`, and every global write to the table got `0A000`.

Cause: each assignment in a function that an update fires counted as an assignment of the update.

Fix: `TriggerBody` omits that branch from the columns of an update. Other conditions on `TG_OP` are still refused.

The script's second case stays refused, and the manual now says so: a time-dependent insert trigger beside an update trigger that
assigns other data. By reading, its trial is not repeatable. In the second of the insert, the undo of a delete needs no update and
passes. Later it needs one, which fires the update trigger and can be a conflict.

Test: `OwnRowTriggerTest.undoRestoresCreationTimeThatInsertAssigns`.

## Second fix

That case is now accepted. The undo of its delete always updates the row, so the trial and the later undo fire the same triggers. It stays
refused if the update trigger reads the old value of a column that the insert trigger assigns.

A modification time named `mtime`, `edited_at` or `ts` was refused too. More names count now, and so does any timestamp that a trigger sets to the
current time on every path of every update. A conditional one, like `paid_at`, is data. The first attempt also accepted `created_at`, which
`ExactUndoPropertyTest` rejected, so such names stay data.

Test: the last four tests of `OwnRowTriggerTest`.
