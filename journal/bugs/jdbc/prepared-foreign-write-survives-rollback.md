# A write through `postgres_fdw` survived a rollback

**Found by** a model, testing release 0.4.

**Symptom.** `SELECT add_entry()` wrote a foreign table, and the row stayed after the global rollback.

**Cause.** Such a write assigns no transaction id, so the branch counted as read-only and ended with `COMMIT`.

**Fix.** The check also looks for a lock on a foreign table, if the database has any. The prepare then fails, as documented. Ending with `ROLLBACK` instead would have lost the write of a committed transaction.

**Tests.** `PostgresqlPreparedTest#queryThatWritesForeignTableIsNotCommitted`.

**Cost.** No round trip. The check of a branch without an update count reads one more catalog table.
