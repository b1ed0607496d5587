# SET TRANSACTION outlived its transaction

**Found by** a model, testing the real system.

**Symptom.** The next borrower of a connection could not write.

**Cause.** `SET autocommit = 1` commits, but does not reset a transaction's characteristics.

**Fix.** A session that SQL has modified commits with `COMMIT`, at one more round trip.

**Test.** `DriverBehaviorPropertyTest.transactionControlAndFailedBatchesKeepTheSameRows`.
