# A write on a connection that was unwrapped before a commit survives the next rollback

**Found by** a model that tested the real system. It is open.

**Symptom.** On PostgreSQL in manual-commit mode, code kept `unwrap(PGConnection.class)` across `commit()`. A statement on that connection then survived `rollback()`, and the large object API failed with 25P01.

**Cause.** The wrapper begins a database transaction at an unwrap or at a wrapped statement. Between transactions, the driver is in autocommit mode.

**Rejected, on paper.**

| Option | Why not |
|---|---|
| Call `beginPhysicalUse` after each commit and rollback of an exposed connection | One unwrap would prevent the replay of all later transactions of that connection. `prepareSnapshot` would also see an open transaction, and keep the previous one's position |
| Leave the idle driver in manual-commit mode, and adopt a transaction that it has begun | Each call of `Session.restoreIdleMode` would have to detect that transaction, or else commit it. Only pgJDBC's state is read today, and [metadata queries](metadata-query-opens-transaction.md) would open transactions again |

**Test.** `DriverTransactionTest#rollbackUndoesWriteOnConnectionThatWasUnwrappedBeforeCommit` is expected to fail. The test after it shows that a second unwrap avoids the bug.
