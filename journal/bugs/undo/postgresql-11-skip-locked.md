# SKIP LOCKED dropped the keys of rows without a lock

**Found by.** A model, testing the running system.

**Symptom.** A purchase shipped despite a hold whose delete was undone.

**Cause.** Every source of such a query was assumed to be locked.

**Fix.** A table without a key, and the optional side of an outer join, keep their keys, and so may wait.

**Test.** `UndoneDependencyTest#resultThatDiffersFromRestoredRowsIsNeverStored` finds on the bare driver which writes change each query, and
undoes those under a reader.
