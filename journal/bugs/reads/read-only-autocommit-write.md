# An autocommit write failed on a read-only PostgreSQL connection

**Found by** a model, comparing the wrapper with the bare driver.

**Symptom.** After `setReadOnly(true)`, pgJDBC applies a write in autocommit mode. The wrapper failed with 25006.

**Cause.** With its default `readOnlyMode`, pgJDBC applies the flag only in `BEGIN READ ONLY`, and the wrapper runs each write in a transaction.

**Fix.** If the application's connection is read-only and in autocommit mode, the wrapper asks the server for `transaction_read_only` before it begins.
If that is off, it clears the driver's flag for that transaction. `readOnlyMode=always` therefore still rejects the write.

**Cost.** One round trip for each such statement that needs a transaction, which includes reads in a global transaction.

**Test.** `DriverValidationTest#writeOnReadOnlyConnectionHasResultOfBareDriver` and `autocommitWriteOnReadOnlyConnectionIsUndone`.
