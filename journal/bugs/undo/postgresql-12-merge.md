# The undo of a MERGE deleted an existing row

**Found by** a model, testing the real system.

**Symptom.** With the source `count(*) + 1`, the inserted row stayed and the next one was deleted.

**Cause.** The inserted rows were found by running the source again, and only counted.

**Fix.** The `MERGE` runs in a savepoint. Each found row must have an uncommitted `xmin` that is not older than the savepoint's id, or the statement is refused. It costs four round trips and a subtransaction.

**Rejected.** The transaction's own `xmin` alone also matches a row that an earlier statement has written.

**Test.** `InsertCapturePropertyTest.writesMatchDriverAndAreUndoneExactly`.

**Wrong guess.** The first version read the id after the lookup, which has a newer subtransaction under pgJDBC's `autosave`, and refused every inserting `MERGE` there.
