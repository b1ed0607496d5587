# A read-only local transaction wrote in a prepared branch

**Found by** a model, testing release 0.4.

**Symptom.** Its `UPDATE` committed, although the bare driver and undo mode refuse it.

**Cause.** The branch ignored the flag.

**Fix.** A recognized write fails with SQLSTATE 25006. On PostgreSQL, an unknown routine runs in a read-only subtransaction. MySQL cannot change an open transaction's access mode, so the local commit compares the session's `Com_` counters of writing statements with those before the first routine. A check directly after the statement would break a streamed result and `FOUND_ROWS()`, so autocommit mode had none at first.

**Tests.** `SessionConformanceTest#readOnlyTransactionCannotWrite`, `PreparedBranchTest#functionCannotWriteInReadOnlyTransaction`, `HiddenEffectTest#routineCannotWriteInReadOnlyTransactionOfMysql`.

**Cost.** Two round trips for each such routine on PostgreSQL, and two for each such local transaction on MySQL.

**Autocommit mode on MySQL** was fixed later. The counters are compared before the next statement that is not read-only in autocommit mode, or before the prepare. So a sequence of such queries pays two round trips in total. A write rolls the global transaction back.
The tests are `routineCannotWriteOnReadOnlyConnectionOfMysqlInAutoCommitMode`, which was expected to fail, `routineWithResultCannotWriteOnReadOnlyConnectionOfMysql` and `readingRoutineOnReadOnlyConnectionOfMysqlKeepsResultAndLaterWrites`.

The first version compared them at once if the routine returned no result set. A model found that this replaced the call's warnings; see `routineOnReadOnlyConnectionOfMysqlKeepsWarnings`. So the first test now expects the failure at the commit instead of at the call.

The comparison is omitted if the driver's own objects are exposed, or if that next statement both writes and reads diagnostics such as `FOUND_ROWS()`, because the counters would include legitimate writes.
