# An undone row made an upsert skip its write

**Found by.** A model, testing the running system.

**Symptom.** The upsert returned 0, and the table ended empty.

**Cause.** A row whose `DO UPDATE` condition was false got neither a lock nor a read key.

**Fix.** A count below the number of rows adds the keys of the unique values, as for `DO NOTHING`.

**Test.** `UndoneDependencyTest#conditionalUpsertIsNotSkippedBecauseOfUndoneInsert`.
