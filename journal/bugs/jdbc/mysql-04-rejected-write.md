# A write that the server rejects changed rows

**Found by** a model, testing the real system.

**Symptom.** `DELETE ... WHERE code = 0` on a text column deleted rows instead of failing with 1292, and `sql_safe_updates` had no effect.

**Cause.** The predicate ran only in a query, where strict mode merely warns, and the write named keys.

**Fix.** On MariaDB and MySQL the write keeps its predicate, unless that is random, and tests the keys inside `IF`, so the server examines the same rows as for the original. It costs a second scan.

In a join, the key test excluded a row before MySQL reached the other table's invalid value. It now contains `RAND()`, so the server evaluates it last.

**Test.** `MysqlCaptureTest.joinIsRejectedForInvalidComparisonInUnmatchedRow`, `PredicateEvaluationTest.resultsAndSideEffectsMatchDriver` and `MysqlCaptureTest.safeUpdateModeRejectsDeleteWithoutKey`.
