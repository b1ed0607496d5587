# lockRows missed a local write in progress

**Found by** a model, testing the real system.

**Symptom.** A branch declared a row, read it and wrote it, and a concurrent local update was lost.

**Cause.** A local writer checks the global lock once and then relies on its row lock, which the declaration never asked for.

**Fix.** Once the global locks are granted, the declaration locks each row in the database, with one query per row. As the transaction's first call it then rolls back, so later reads have a new snapshot and no row lock remains.
The images also give the locks of keys that only the database can compute, which were omitted.

**Test.** `LockCoverageTest.declaredLockWaitsForLocalWriter`.
