# A `COPY` committed after its branch had ended

**Found by** a model, testing release 0.4.

**Symptom.** Chunks that were copied after the transaction's timeout stayed in the table.

**Cause.** The branch returned its connection to the pool in autocommit mode, while the application still had the driver's object.

**Fix.** `BranchSession` closes such a connection. pgJDBC's large objects check their branch at each call.

**Tests.** `PreparedBranchTest#driverConnectionEndsWithFailedBranch`, `PostgresqlPreparedTest#largeObjectEndsWithItsBranch`.

**Cost.** A new physical connection after each such branch that fails, or whose logical connection is still open at its end.
