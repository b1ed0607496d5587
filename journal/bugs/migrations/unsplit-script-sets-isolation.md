# An unsplit changeset failed if it set the isolation level

**Found by** a model that tested the fix of [raised-isolation-copies-undone-value](raised-isolation-copies-undone-value.md), which had caused it.

**Cause.** After a transaction's first query, PostgreSQL rejects any other level than the present one. The return to READ COMMITTED came after the whole call, and a guard's own queries come before it.

**Fix.** `IsolationLevels` replaces the level in the text of each `SET`, `BEGIN` and `START` before it is sent. So the later statements of the same call also run at READ COMMITTED.

**Test.** `HarmlessMigrationTest#unsplitScriptMaySetIsolationLevel`.
