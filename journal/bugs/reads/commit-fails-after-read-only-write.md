# `COMMIT` failed with 25P02 after a rejected write

**Found by** a model, comparing the wrapper with the bare driver (testing-fixes12.md).

**Symptom.** With pgJDBC's `readOnlyMode=always`, a read-only connection runs SQL `BEGIN`, a write that fails with 25006, and `COMMIT`. The wrapper failed the `COMMIT` with 25P02.
The bare driver reports no error, and the server rolls back. A duplicate key in the first write to a table had the same effect with default settings, unlike one in a later write.

**Cause.** The failed write carried the check of its table's definition, so the commit repeated that check in the aborted transaction.

**Fix.** Outside a global transaction, that commit is a rollback, as after any other error. A branch still gets 25P02, and rolls its global transaction back.

**Test.** `DriverValidationTest.sqlCommitAfterFailedReadOnlyWriteHasResultOfBareDriver` and `commitAfterFailedFirstWriteSucceedsOnlyOutsideAGlobalTransaction`.
