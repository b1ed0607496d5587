# A repeated commit returned before its writes were visible

**Found by** a model, testing the fixes for release 0.5.

**Symptom.** After `CommitNotVisibleException` and a refused `rollback()`, a second `commit()` returned at once, and a query missed the write.

**Cause.** `rollback()` made the context rollback-only, and the commit of such a context did not wait for phase two.

**Fix.** Every successful commit with prepared branches waits.

**Tests.** `PreparedPhaseTwoTest#branchThatWasEndedByHandIsParked`.

**Cost.** None.
