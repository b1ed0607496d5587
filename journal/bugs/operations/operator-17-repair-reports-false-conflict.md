# The repair commands reported a conflict without an outside write

**Found by.** A model, testing the real system (operator/17).

**Symptom.** A transaction updated a row and then debited it, and both set `updated_at`. `recover resolve` refused its rollback.

**Cause.** The commands lack the service's declarations, so they compared the modification time of a table with a reservable column.

**Fix.** They declare every column that has a counter change in the transaction's records.

**Test.** `DatabaseMoveTest#repairKnowsFromTheRecordsThatADebitSetsTheModificationTime`.
