# A plain `CREATE INDEX CONCURRENTLY` failed with 25001

**Found by.** A model that tested the upgrade from release 0.4. It failed only while an undo record had a large value of an indexed column.

**Cause.** The fix of [capture-06](capture-06-index-blocks-undo.md) turned such an index into ordinary DDL, for which the guard opens a transaction.

**Fix.** The addition keeps `CONCURRENTLY`. The build waits for the table's current updates and deletes, and then runs without a migration lock, which would stop all writers for the whole build.

**Test.** `OnlineMigrationTest#plainIndexWaitsForALargeValueAndDelaysNoBranch`.

**Limit.** As without such a record, a later write can still hide a value that the index rejects. Its undo is a conflict.
