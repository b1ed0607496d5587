# A result's metadata leaves an old snapshot on a pooled connection

**Found by** a model that tested the real system.

**Symptom.** On PostgreSQL, with a pool whose default is `autoCommit=false`, a global transaction ran a statement in autocommit mode. Under REPEATABLE READ, that connection and its next borrower then missed a reported commit. `setReadOnly` failed with 25001.

**Cause.** The wrapper runs such a statement in a transaction, and left the driver outside autocommit mode after its end. pgJDBC queries the catalog for some metadata, such as `getColumnTypeName`, and that opened a transaction that neither the wrapper nor the pool knew. By reading, a rollback left the same state with any pool.

**Fix.** `Session.endTransaction` returns pgJDBC to autocommit mode. The driver sends nothing for that, except on a read-only connection with `readOnlyMode=always`.

**Test.** `DriverTransactionTest`, which reads 20 instead of 25 without the fix.

**Cost.** No round trip, apart from that read-only case.
