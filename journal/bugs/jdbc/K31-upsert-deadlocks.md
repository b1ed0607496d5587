# Concurrent upserts of new keys deadlocked on MariaDB and MySQL

**Found by** a model, testing the real system.

**Symptom.** Eight threads upserted 400 ascending keys, with 105 to 318 deadlock errors; the bare driver had none.

**Cause.** Under REPEATABLE READ each lookup locks the gap of its absent key, and each insert then waits for the other's gap lock.

**Fix.** After a deadlock, which the wrapper retries, that statement's plan sends the write first, with a guard that accepts no row, and looks up conflicts only if that fails. A transaction that already cannot be replayed writes first from the start, if a failed guard leaves no trace: the statement has one row without side effects, and its table has no trigger or auto-increment column (`MysqlCaptureTest.upsertOfUnreplayableTransactionDoesNotLockAdjacentKeys`). A conflict then costs a failed statement. Otherwise the first deadlock remains, and fails a transaction whose replay is impossible or differs.

**Rejected.** Always writing first consumes a second auto-increment value for each conflict, and MariaDB's driver logs each failed guard. A lookup without locks would take the transaction's snapshot.

**Related.** An upsert that repeated a key consumed ids in a first attempt whose guard failed. Up to 100 rows under REPEATABLE READ, that attempt is skipped. A write's subquery of one `information_schema` view gets no locking clause, which MySQL rejected.

**Test.** `CaptureKnownIssueTest` is expected to fail. `MysqlCaptureTest.upsertThatRepeatsKeyGeneratesFirstId`, `subqueryOfWriteReadsInformationSchema` and `MysqlCaptureTest.concurrentUpsertsOfAdjacentKeysSucceed`.
