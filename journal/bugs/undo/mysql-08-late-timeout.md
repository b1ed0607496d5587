# A write that timed out committed without an undo record

**Found by** a model, testing the real system.

**Symptom.** Connector/J threw a timeout for an insert that the server had completed. The application committed, and the row survived the global rollback.

**Cause.** Any exception counted as a write without effect.

**Fix.** On MariaDB and MySQL, a write's error without a code of the server aborts the local transaction.

**Test.** `MysqlCaptureTest.writeThatDriverReportsAsTimedOutDoesNotCommit`.
