# REPLACE assumed gap locks after SET TRANSACTION

**Found by** a model, reading the code, and then testing the real system.

**Symptom.** A row that another client inserted during the statement was replaced without a before image.

**Cause.** Neither the driver nor the server reports the level that `SET TRANSACTION` gives the next transaction.

**Fix.** A session that SQL has modified is not assumed to lock gaps once any SQL of the data source has set an isolation level. Its `REPLACE` runs row by row, or is refused with a query. The count of deleted rows is checked as well.

**Test.** `MysqlCaptureTest.replaceFromQueryIsRefusedAfterSetTransaction`.
