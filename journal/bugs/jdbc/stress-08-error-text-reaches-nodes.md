# A database's error text reached the nodes

**Found by.** A model, testing the real system (stress/08).

**Symptom.** A node's log and `status --json` had PostgreSQL's message, with the values of a failing row.

**Cause.** Five places reported a failed batch with the exception's message.

**Fix.** All use `FailureDescriptions`, which passes on Quorate's own refusals, and otherwise a class, an SQLSTATE and an error code. The
service logs the message.

**Test.** `DatabaseIdentityTest#failedBatchIsReportedWithoutTheErrorTextOfTheDatabase`.
