# An upsert or a REPLACE whose row no lookup found was not undone

**Found by** a model, testing the real system.

**Symptom.** With a rounded, truncated, generated or trigger-assigned key, the inserted row survived the rollback, and the row that `REPLACE` had displaced was lost.

**Cause.** An unexplained update count was accepted if any row matched any key.

**Fix.** The exact insert count of `journal/bugs/undo/mysql-01-upsert-rollback.md`. If every row was inserted, one complete key identifies it. A `REPLACE` (`Replacement`) must find each row by all its keys, and its count must not
exceed the locked conflicts. Otherwise a branch gets 0A000, and a local write runs uncaptured. A conflict that no lookup finds is now refused too; it failed with 40001, although no retry could succeed.

**Test.** `InsertCapturePropertyTest.writesMatchDriverAndAreUndoneExactly` and `MysqlCaptureTest.upsertWithImplicitKeyIsRefused`.
