# `GET DIAGNOSTICS` reported no condition after a failed write

**Found by** a model, as the limit of bug-failed-statement-loses-conditions.md.

**Symptom.** On MySQL, `GET DIAGNOSTICS` counted 0 conditions after a failed autocommit write. `SHOW WARNINGS` was empty after a batch or `setMaxRows`. The new test showed the batch case on MariaDB too.

**Cause.** The wrapper's rollback clears the conditions, and these queries are not answered from its copy.

**Fix.** After such a failure, `Diagnostics` precedes the query by `SHOW COUNT(*) ERRORS`, which clears nothing, and refuses it with 0A000 if the server has lost the error.

Another model found that `GET DIAGNOSTICS` still read the statements that the wrapper sends ahead of it (fixes29/04). It is now always refused, as it was in a global transaction.

**Rejected.** Restoring the error by `SIGNAL`: it raises one condition, with a text of at most 128 characters.

**Cost.** One round trip for such a query. It is also refused after a batch whose last entry succeeded, where the bare driver reports no condition.

**Test.** `FailureDiagnosticsTest.errorOfAutoCommitWriteIsReportedOrItsQueryIsRefused`.
