# The undo of a REPLACE or an upsert on SQLite lost a committed row

**Found by** a model, testing the real system.

**Symptom.** The row conflicted under an index's own collation, or on a partial index with a value of another storage class. core/01 is the same miss in a multi-row upsert.

**Cause.** The lookup used the column's collation and no affinity. Nothing counted the deletes of `REPLACE`, and an upsert whose guard failed was repeated without a guard.

**Fix.** Lookups apply the indexes' collation and the column's affinity. Independently, `count(*)` before and after a `REPLACE` must agree with the recorded changes; that reads the table's pages twice, unless its only key
is given exactly. The second attempt of an upsert keeps a guard, which also accepts the rows that its lookup would now find. With the absent rows locked, only the statement itself can have inserted those.
That guard is quadratic, so past 10,000 rows the statement runs row by row, or is refused with a query.

**Test.** `InsertCapturePropertyTest.writesMatchDriverAndAreUndoneExactly`.
