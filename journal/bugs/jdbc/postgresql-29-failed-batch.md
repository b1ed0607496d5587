# A failed autocommit batch kept no entries

**Found by** a model, testing the real system.

**Symptom.** The drivers of SQLite and PostgreSQL kept 8 and 1,785 entries, and the wrapper none.

**Cause.** Kept entries were applied only on MariaDB and MySQL.

**Fix.** On SQLite the entries run again one by one. On PostgreSQL a trial after `BEGIN`, with the driver in autocommit mode, shows which entries it keeps. The trial consumes sequence values.

**Test.** `DriverBehaviorPropertyTest.failedLargeBatchKeepsTheSameEntries`.
