# setClob failed for a Clob of MariaDB's driver

**Found by** a model, testing the buffering of large object parameters.

**Symptom.** `setClob` and `setNClob` threw "argument type mismatch".

**Cause.** That driver's `Clob` is also a `Blob`, and was copied as one.

**Fix.** The setter's parameter type decides which copy is made.

**Test.** `MysqlValidStatementTest.clobOfTheDriverIsAValidParameter`.
