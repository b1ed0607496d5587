# A script committed the transaction of its BEGIN

**Found by** a model, testing the real system.

**Symptom.** `BEGIN; DELETE ...` was permanent despite a later `ROLLBACK`. On SQLite, a write after `SAVEPOINT` in autocommit mode failed.

**Cause.** A script always ended with a commit, and no savepoint began a transaction.

**Fix.** The connection follows PostgreSQL's implicit transaction: `BEGIN` makes it explicit, and a statement after `COMMIT` starts another. SQLite's outermost savepoint begins a transaction, and its release commits.

**Test.** `DriverBehaviorPropertyTest.transactionControlAndFailedBatchesKeepTheSameRows`.
