# `SELECT ... INTO` on an unwrapped replica survives the rollback (open)

**Found by** a model, testing the fix of the replica's reads (fixes17/04).

**Symptom.** A lazy proxy's unwrapped `readOnlyDataSource` reaches a writable PostgreSQL. In autocommit mode, `SELECT ... INTO` creates a table that stays after the global rollback.

**Cause.** `ReplicaStatements.isRead` accepts the statement as a query.

**Fix.** None was attempted, for lack of time.

**Test.** `LifecycleTest.unwrappedReplicaRefusesSelectInto`, expected to fail. It shows the missing refusal on SQLite; the surviving table was seen by the tester on PostgreSQL.
