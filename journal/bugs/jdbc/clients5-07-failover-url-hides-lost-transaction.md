# A driver that reconnects hid the loss of a transaction

**Found by** a model that tested the drivers' failover URLs (clients5/07 and 11). The model that fixed it found the last two symptoms.

**Symptom.**

- MariaDB's driver reconnects and reports 25S03. If the service handled that call, the branch committed without its debit, or its undo turned 100 into 130.
- With Connector/J's `autoReconnect`, a local `commit()` returned although all writes were lost.
- With `replication://`, `setReadOnly(true)` moves an open transaction's connection to the replica, in both drivers. The rollback went there, and the pool's reset committed the write without an undo record.
- A reconnect between two transactions lost the effect of `USE`. The next write went to the URL's database, and its undo record named the other one.

**Cause.** The wrapper assumed that a transaction ends in the server session in which it began, unless a statement reports a lost connection. 25S03 counted as a statement's error,
metadata calls and `isValid` reported nothing, and two paths have no error at all. Connector/J pings after any error once it is in autocommit mode, and the wrapper committed by `setAutoCommit(true)`.

**Fix.** If the driver can replace its session, `TransactionMarker` stores a random value in a session variable at the begin, and compares it directly before the commit or the rollback of a write.
The value is not stored if the default database is not the one that the application has selected. A difference is 40001, and closes the driver's connection with all its sessions. The transaction then ends by the SQL text `COMMIT` or `ROLLBACK`, which neither driver repeats. 25S03 is a lost connection.

**Rejected.** Reporting the failures of more calls misses the silent paths. `CONNECTION_ID()` repeats after a restart and on another server. An id read when the connection is borrowed
changes legitimately between transactions with `loadbalance://`. The drivers' session objects are out of reach behind a wrapping driver.

**Cost.** With such a URL, or a pool that does not unwrap to the driver, a branch of one update takes 12 or 13 round trips instead of 8 to 10, and a read-only transaction one more.
`RoundTripTest.driverThatCanReconnectBeginsTransactionItself` has the new count. Other URLs are unaffected.

**Limit.** A proxy that replays transactions is not detected.

**Test.** `DriverFailoverTest`, with eight modes of the two drivers.
