# A locking read of a derived table and a savepoint failed

**Found by** a model that ran Hibernate's statements and the drivers' options.

**Symptom.** (a) On MariaDB and MySQL, `FOR UPDATE` on a derived table was refused as a transaction's first statement, "after a write". (b) With pgJDBC's `cleanupSavepoints`, a rollback to a savepoint gave 3B001.

**Cause.** (a) The statement's own lookup counted as a snapshot that the application had not asked for. On both servers the bare statement locks nothing in a derived table or a subquery, and takes the snapshot itself.
(b) The driver recognizes a savepoint command only at the start of its text. Behind the wrapper's leading statements, it ran inside the driver's savepoint, whose release removed it.

**Fix.** (a) `LockingReadStep` records the application's snapshot before its lookups. (b) With `autosave`, `Session` sends leading statements in a round trip of their own before any savepoint command, also one of phase two.

**Tests.** `MysqlValidStatementTest.lockingReadWithASubqueryMayBeTheFirstStatement`, `SavepointCleanupTest`
