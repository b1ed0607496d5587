# A temporary table committed the open transaction

**Found by** a model, testing a fix on the real system.

**Symptom.** `DROP TEMPORARY TABLE` with a real table's name kept an update that was then rolled back. In fixes2/09, `CREATE TEMPORARY TABLE ... SELECT` committed half of a failed migration.

**Cause.** The migration guard ran `LOCK TABLES`, which commits.

**Fix.** Such a statement is not guarded, or is guarded like a write if it copies rows.

**Test.** `GuardedDdlTest.temporaryTableDoesNotCommit`.
