# The undo of an upsert deleted rows that it had not touched

**Found by** a model, testing the real system.

**Symptom.** A multi-row upsert that inserted nothing was rolled back, and the rows after the updated one were gone. suspected/06 is the same for a source query.

**Cause.** An unchanged row counts 1, like an inserted one. The capture took the reported key, that of the last updated row, for the first of a range of inserts.

**Fix.** The guard in the conflict clause increments a user variable (`ConflictCounter`). Proposed rows minus conflicts is the exact number of inserts, and exactly
that many must be found. An upsert whose lookup finds a row takes one or two more round trips. MySQL deprecates the assignment, so reading and removing its warning takes up to two more there.

**Rejected, without building them.** The update count is the row count plus the changed rows, whatever was inserted. Running row by row leaves the same ambiguity for a single row, and refuses
every source query. Sending a plain insert first consumes a second auto-increment value for each conflict. `journal/decisions/undo/statement-capture.md` had rejected user variables for their warning.

**Test.** `MysqlCaptureTest.upsertWithoutInsertKeepsFollowingRows`, and `InsertCapturePropertyTest.writesMatchDriverAndAreUndoneExactly`.
