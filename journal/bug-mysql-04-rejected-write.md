# A write that the server rejects changed rows

**Found by** a model, testing the real system.

**Symptom.** `DELETE ... WHERE code = 0` on a text column deleted rows instead of failing with 1292, and `sql_safe_updates` had no effect.

**Cause.** The predicate ran only in a query, where strict mode merely warns, and the write named keys.

**Fix.** On MariaDB and MySQL the write keeps its predicate, unless that is random, and tests the keys inside `IF`, so the server examines the same rows as for the original. It costs a second scan.

**Limit.** In a join, the key test can exclude a row before the server reaches the other table's invalid value. The test showed that on MySQL with a merged derived table: the write succeeded where the driver's failed,
and changed only the row that matches without a warning. The test now uses a materialized one.

**Test.** `PredicateEvaluationTest.resultsAndSideEffectsMatchDriver` and `MysqlCaptureTest.safeUpdateModeRejectsDeleteWithoutKey`.
