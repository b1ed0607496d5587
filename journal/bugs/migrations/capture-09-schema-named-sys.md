# DDL in a PostgreSQL schema named `sys` never waited

**Found by.** A model that tested release 0.4. A restored row missed a type conversion.

**Cause.** One pattern listed the system schemas of all products.

**Fix.** Each product has its own list.

**Test.** `DdlClassificationTest#postgresqlStatementWaitsIfAnUndoDependsOnItsObject`.
