# Writes that MySQL keeps were discarded

**Found by** a model, testing the real system.

**Symptom.** Rows were missing after a second `BEGIN`, after DDL in a transaction, and after a failed batch.

**Cause.** The wrapper did not follow implicit commits, and kept batch entries only after a constraint error.

**Fix.** `BEGIN` commits an open transaction, and a self-committing statement resumes autocommit mode, even if it fails. Any rejection by the server keeps the driver's entries; a batch of empty statements shows whether the driver continues after a failure.

**Test.** `DriverBehaviorPropertyTest.transactionControlAndFailedBatchesKeepTheSameRows`.
