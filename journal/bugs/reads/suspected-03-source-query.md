# The two runs of an upsert's query proposed different rows

**Found by** a model, reading the code, and then testing the real system.

**Symptom.** With `UUID()`, a sequence, `RAND()`, `NOW()` or an unordered `LIMIT` in the query, an inserted row survived the rollback or a replaced one was lost.

**Cause.** Only the rows of the first run were looked up.

**Fix.** The first run replaces volatile select items with `NULL`, and treats those columns as unknown. Other side effects are refused, and so are random rows on MariaDB and MySQL. There, a query that depends on the time,
or runs under READ COMMITTED, runs a third time and must have no new row. SQLite has the count of `journal/bugs/jdbc/postgresql-03-sqlite-replace.md`.

**Second fix.** Under READ COMMITTED, a source row that existed only during the write was missed. The update count now has to be explained by the found, changed and unchanged rows, or the statement is retried. That also refuses a query that changes one existing row twice at that level.

**Test.** `MysqlCaptureTest.upsertOfShortLivedSourceRowIsUndone`, `InsertCapturePropertyTest.writesMatchDriverAndAreUndoneExactly` and `PredicateEvaluationTest.resultsAndSideEffectsMatchDriver`.
