# Concurrent upserts of new keys deadlocked on MariaDB and MySQL

**Found by** a model, testing the real system.

**Symptom.** Eight threads upserted 400 ascending keys, with 105 to 318 deadlock errors; the bare driver had none.

**Cause.** Under REPEATABLE READ each lookup locks the gap of its absent key, and each insert then waits for the other's gap lock.

**Fix.** After a deadlock, which the wrapper retries, that statement's plan sends the write first, with a guard that accepts no row, and looks up conflicts only if that fails. The first deadlock remains, and fails a transaction that cannot be replayed.

**Rejected.** Always writing first consumes a second auto-increment value for each conflict, and MariaDB's driver logs each failed guard. A lookup without locks would take the transaction's snapshot.

**Test.** `MysqlCaptureTest.concurrentUpsertsOfAdjacentKeysSucceed`.
