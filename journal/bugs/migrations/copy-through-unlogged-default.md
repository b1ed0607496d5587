# Two more migrations copied an undone value

**Found by** a model that tested the fixes of similar cases, on PostgreSQL.

**Cause.** The guard ignored the defaults and triggers of a table that takes no global writes, such as an unlogged one, although they can read a table that does. And `set_config` changed the isolation level unnoticed, so a later statement read a snapshot from before its wait.

**Fix.** The defaults and triggers of every written table count, and READ COMMITTED is also restored after `set_config`. A `DO` block or a procedure that reads another resource's schema was [fixed later](copy-from-other-resource.md).

**Tests.** `MigrationRaceTest.indirectCopyWaitsForWriters` and `MigrationRaceTest.migrationReadsNoSnapshotFromBeforeItsWait`.
