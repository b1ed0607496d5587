# The undo of a multi-row upsert or REPLACE was parked

**Found by** a model, testing the real system.

**Symptom.** The statement (a) moved a row under one that it inserted, (b) replaced its own row, or (c) exchanged two unique values.

**Cause.** (a) The undo deleted the parent first, which cascaded. (b) Every row of `RETURNING` was recorded. (c) No order of updates undoes an exchange.

**Fix.** (a) In a table that references itself, an upsert or a `MERGE` records its inserts first. (b) The returned rows are read again. (c) If several replaced rows change unique values, they are recorded as deleted and inserted.
That is impossible on SQLite under a restricting foreign key, where they remain updates.

**Test.** `InsertCapturePropertyTest`, both tests.
