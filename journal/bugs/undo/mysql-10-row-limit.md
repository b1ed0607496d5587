# A row limit in the URL truncated row images

**Found by** a model, testing the real system.

**Symptom.** With `maxRows=50`, an undo restored 50 of 53 rows.

**Cause.** Internal queries inherited the limit.

**Fix.** Each new physical connection is checked and refused, which also covers a later `SET GLOBAL`. Overriding the limit would have to reach every catalog and undo query.

**Test.** `DriverBehaviorPropertyTest.driverPropertyLeavesWritesExactOrIsRefused`.
