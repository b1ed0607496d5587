# An upsert misses a conflict whose deletion is undone

**Found** by a model, testing the real system (clients3/15). It updated the row of its second unique key instead.

**Cause.** An upsert locked only the row that it changed. The absence of the proposed row's other unique values was a read without a key.

**Fix.** If several keys can select the updated row, all proposed unique values are read keys. SQLite had the bug too; PostgreSQL has one arbiter. Such an upsert waits for every undecided writer of its table if a key's value comes from an expression or a query.

**Test.** `MissedRowTest.upsertWaitsForUndecidedDeletionOfItsFirstConflict`
