# An update with a SKIP LOCKED subquery missed a restored row

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** One of a batch's two jobs was claimed.

**Cause.** The subquery removed the keys of the update's own predicate.

**Fix.** It does so only if it returns a unique key by which the update selects.

**Test.** `UndoneDependencyTest#resultThatDiffersFromRestoredRowsIsNeverStored` finds on the bare driver which writes change each query, and
undoes those under a reader.
