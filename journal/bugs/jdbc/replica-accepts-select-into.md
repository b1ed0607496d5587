# A query that writes on an unwrapped replica survives the rollback

**Found by** a model, testing the fix of the replica's reads (fixes17/04). Another found the routines while it fixed that.

**Symptom.** A lazy proxy's unwrapped `readOnlyDataSource` reaches a database that accepts writes. These stayed after the global rollback:

| Statement | Pool | Databases |
|---|---|---|
| `SELECT ... INTO` | In autocommit mode | PostgreSQL |
| A query whose function writes | Not read-only | PostgreSQL, MariaDB, MySQL |
| That, or `CALL` | Read-only, in autocommit mode | PostgreSQL |

**Cause.** The guard judged the text, and trusted `setReadOnly` for the rest. Spring does not pass that call to a `readOnlyDataSource`, and PostgreSQL's driver ignores it in autocommit mode.

**Fix.** `ReplicaStatements` refuses `SELECT ... INTO`. In a global transaction, `ReplicaSession` makes the database refuse any other write.
PostgreSQL's local transaction becomes read-only. MariaDB and MySQL get a read-only session until the connection is closed, or used outside the global transaction.

**Failed attempt for autocommit mode on PostgreSQL.** 2547ee28 put each statement into a read-only transaction. The driver then no longer prepared a statement again after `ADD COLUMN` (fixes19/05),
and a repetition by the starter failed, because HikariCP had closed the connection. With `client_min_messages=error`, it also committed a transaction that the application had begun in SQL. That part was reverted.
4e370ccb removed three assertions with it: a function, a read-only pool's procedure, and a write after `BEGIN` in SQL. All three were right, and are restored.

**Fix for that mode.** `PostgresqlReplica` uses the same transaction without those two faults. It turns the driver's `autosave=conservative` on for the statement, so the driver prepares it again before HikariCP sees an error.
It reads the driver's transaction state instead of the server's warnings. A standby needs no transaction. On any other server, a script or batch that can end the transaction is refused.

| Rejected without a run | Why |
|---|---|
| Refuse each function, or each volatile one | Functions that only read are volatile by default, and refusing them was a regression before (fixes13/08) |
| A read-only session on PostgreSQL | PgBouncer would pass it to other clients |
| A transaction around each statement on MySQL | Its commit cannot run while a result streams |

**Cost.** Only for such a connection in a global transaction: one more round trip for each statement on PostgreSQL, or three in autocommit mode on a server that is not a standby; four for each use of a connection on MariaDB and MySQL, or one if the pool is read-only.
Those two cannot make an active local transaction read-only, so a query with a function is refused in one that precedes the global transaction, unless the pool is read-only.

**Test.** `LifecycleTest.unwrappedReplicaRefusesSelectInto` and `ReplicaWriteTest`

Closed in release 0.4: a global transaction runs no statement on that connection. See [outage-reads.md](../../decisions/reads/outage-reads.md#replicas).
