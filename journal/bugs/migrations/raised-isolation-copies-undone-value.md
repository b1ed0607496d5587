# A backfill kept an undone value if SQL had raised its isolation level

**Found by** a model that tested the real system, with Flyway's `init-sqls` and with `BEGIN ISOLATION LEVEL`. Release 0.4 has it too.

**Cause.** The connection was set to READ COMMITTED only when it was wrapped. Above that level, the guard's own queries take the snapshot before its wait.

**Fix.** The connection returns to READ COMMITTED after each `SET`, `BEGIN` or `START` that names an isolation level, and ignores `setTransactionIsolation`.

**Test.** `MigrationRaceTest#migrationReadsNoSnapshotFromBeforeItsWait`.

**Cost.** A migration cannot have a stricter level, as the manual already said. The fix [broke unsplit scripts](unsplit-script-sets-isolation.md) at first.
