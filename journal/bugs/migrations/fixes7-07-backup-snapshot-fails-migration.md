# A backup made migrations fail on MariaDB and MySQL

**Found by.** A model that tested the real system. DDL timed out while any open transaction had read `quorate_checkpoint`.

**Cause.** Since ac6c5d7d a migration waited for committing branches by a WRITE lock of that table, which waits for readers too.

**Fix.** The branch's check is `FOR UPDATE`, which matches no row but takes a metadata write lock, and the migration takes a READ lock. Writers have
priority over that, so after a second it tries the WRITE lock. A backup together with branches that overlap without a gap can still cause the timeout.

**Test.** `MigrationOverlapTest#backupTransactionDoesNotBlockTheMigrationLock`. Without `FOR UPDATE`, `pausedBranchDoesNotCommitDuringTheStatement` fails on both databases.
