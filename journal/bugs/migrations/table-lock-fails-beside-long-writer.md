# A migration's `LOCK` failed beside a long writer

**Found by** a model that tested the fix of [table-lock-blocks-undo](table-lock-blocks-undo.md), which had caused it.

**Cause.** `LOCK` failed at the timeout like DDL, although it invalidates no undo. It waits only so that a later statement can succeed.

**Fix.** It still waits, but runs at the timeout if the rest of its call needs no guard. A later statement that needs one fails as before.

**Cost.** Beside such a writer, the migration is delayed by the lock wait timeout.

**Test.** `HarmlessMigrationTest#tableLockPrecedesAdditiveDdl`. `MigrationRaceTest#tableLockWaitsForWriters` required the failure. It now observes the wait, and its end after the rollback.
