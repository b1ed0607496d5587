# A failed batch with generated keys kept fewer rows than the driver

**Found by** a model, testing the real system (a lead of fixes6).

**Symptom.** With `RETURN_GENERATED_KEYS`, a failed local autocommit batch kept no entry on MariaDB and PostgreSQL. Its counts were right.

**Cause.** `FailedBatch` runs the batch on the driver to see which entries that keeps. It omitted the request for keys, which changes how the driver sends a batch.

**Fix.** That run passes the request on.

**Failed attempt.** Passing the statement's result set options in every case made MariaDB keep rows that its driver discards; `FailedBatchTest` failed.

**Test.** `FailedBatchKeysTest`
