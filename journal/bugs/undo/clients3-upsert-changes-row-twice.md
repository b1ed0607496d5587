# An upsert that changes the keys of a row twice is not undone

**Found** by a model, following a tester's lead on the real system. The undo was parked, and the rolled-back rows stayed.

**Cause.** `RETURNING` gives a row once per change, so an intermediate primary key passed for an inserted row. Two rows could also exchange unique values through a third value, and the capture has only their net changes, which no order of updates reverses.

**Fix.** Both are refused. An upsert that assigns the primary key and returns several rows reads its inserted rows again, which costs a query. The freed and taken unique values of the updated rows must have no cycle.

**Test.** `UpsertKeyChangeTest`
