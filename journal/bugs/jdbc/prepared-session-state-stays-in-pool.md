# A failed prepared branch returned its session's locks and settings to the pool

**Found by** a model, testing release 0.4.

**Symptom.** After a lock timeout, the application's cleanup was refused. Its advisory lock stayed held, and later transactions ran with `foreign_key_checks = 0`.

**Cause.** The branch restored only Quorate's own settings.

**Fix.** A failed branch closes its connection if it has changed the session or called an unknown routine. A reset such as `DISCARD ALL` would also drop the settings of the pool's initial SQL.

**Tests.** `PreparedBranchTest#failedBranchLeavesNoLockInItsSession`.

**Cost.** A new physical connection after each such branch.
