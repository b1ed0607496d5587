# A read-only local transaction wrote in a prepared branch

**Found by** a model, testing release 0.4.

**Symptom.** Its `UPDATE` committed, although the bare driver and undo mode refuse it.

**Cause.** The branch ignored the flag.

**Fix.** A recognized write fails with SQLSTATE 25006. On PostgreSQL, an unknown routine runs in a read-only subtransaction. MySQL cannot change an open transaction's access mode, so the local commit compares the session's `Com_` counters of writing statements with those before the first routine. A check directly after the statement would break a streamed result and `FOUND_ROWS()`, so autocommit mode has none.

**Tests.** `SessionConformanceTest#readOnlyTransactionCannotWrite`, `PreparedBranchTest#functionCannotWriteInReadOnlyTransaction`, `HiddenEffectTest#routineCannotWriteInReadOnlyTransactionOfMysql`.

**Cost.** Two round trips for each such routine on PostgreSQL, and two for each such local transaction on MySQL.

**Open.** `HiddenEffectTest#routineCannotWriteOnReadOnlyConnectionOfMysqlInAutoCommitMode` is expected to fail. Comparing the counters at the next statement or the prepare would work, but was not built: each read-only query with an uncommon built-in function would pay two round trips.
