# A trigger that sets `created_at` on an insert made its table unwritable

A model found it while testing the fix in `bug-suspected-k15-trigger-corrupts-undo.md`. On PostgreSQL, one function for inserts and
updates set `created_at` under `IF TG_OP = 'INSERT'`, and every global write to the table got `0A000`.

Cause: each assignment in a function that an update fires counted as an assignment of the update.

Fix: `TriggerBody` omits that branch from the columns of an update. Other conditions on `TG_OP` are still refused.

The script's second case stays refused, and the manual now says so: a time-dependent insert trigger beside an update trigger that
assigns other data. By reading, its trial is not repeatable. In the second of the insert, the undo of a delete needs no update and
passes. Later it needs one, which fires the update trigger and can be a conflict.

Test: `OwnRowTriggerTest.undoRestoresCreationTimeThatInsertAssigns`.
