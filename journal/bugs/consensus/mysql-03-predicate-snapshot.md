# A write selected its rows from an old snapshot

**Found by** a model, testing the real system.

**Symptom.** `DELETE ... WHERE id NOT IN (grouped view)` deleted a cart with a newly committed item.

**Cause.** The predicate ran in a query, where no locking clause reaches a materialized view or a stored function.

**Fix.** The write keeps its predicate beside the keys. That alone would still miss rows, so `SnapshotCheck` computes a digest of the selected keys in a query and in `SET`, which reads the latest rows like a write.
If they differ, the transaction is replayed with a new snapshot. A write with a view or a stored function evaluates its predicate twice more.

**Test.** `PredicateEvaluationTest.viewsAndFunctionsOfWriteSeeRowsThatAreNewerThanSnapshot`.
