# `COMMIT` fails with 25P02 after a rejected read-only write (open)

**Found by** a model, comparing the wrapper with the bare driver (testing-fixes12.md).

**Symptom.** With pgJDBC's `readOnlyMode=always`, a read-only connection runs SQL `BEGIN`, a write that fails with 25006, and `COMMIT`. The wrapper fails the `COMMIT` with 25P02.
The bare driver reports no error, and the server rolls back. The next query succeeds with both.

**Cause.** `WrittenTables.verifyConditions` queries the catalog in the aborted transaction, and that failure reaches the application.

**Fix.** None was attempted, for lack of time.

**Test.** `DriverValidationTest.sqlCommitAfterFailedReadOnlyWriteHasResultOfBareDriver`, expected to fail.
