# A backfill that joins two busy tables failed

**Found by** a model, running migrations under load with paused nodes. The migration failed with 40001 in 1 of 3 runs, and in 4 of 4 under another CPU load.

**Cause.** The migration locked both tables and waited for their records. A transaction with a record of one table waited for the lock of the other. An attempt
also gave up after 1 s, which is less than a transaction takes during a failover.

**Fix.** Every second attempt takes the key of all tables, which a transaction with any record skips. An attempt waits 1, 2 and then 4 s.

**Cost.** Such an attempt stops the new writers of all tables, on PostgreSQL until the migration's transaction ends.

**Test.** `MigrationOverlapTest#backfillThatJoinsTwoBusyTablesSucceeds`.
