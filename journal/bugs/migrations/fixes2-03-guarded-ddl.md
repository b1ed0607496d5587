# Valid DDL failed under the migration guard

**Found by** a model, testing a fix on the real system.

**Symptom.** `DROP TABLE IF EXISTS` with a missing table gave error 1100, and `DETACH PARTITION ... CONCURRENTLY` gave 25001.

**Cause.** Neither can run under the guard's table lock.

**Fix.** They run right after the locked check, like `RENAME TABLE`. A branch that writes the table between that check and the statement is not waited for.

**Test.** `GuardedDdlTest.statementThatCannotRunUnderTableLockSucceeds`.
