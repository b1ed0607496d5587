# `quorate migrate` stalled reads and local writes

**Found by.** A model that tested release 0.4. After 2 s, waiting checkouts held every connection, and reads took up to 8 s.

**Cause.** A branch polled the migration's lock on its own connection.

**Fix.** It waits without one, as for a global lock, and waiters share their polls. The slowest read of the same run took 0.26 s.

**Test.** `OutsideMigrationTest#noBranchCommitsDuringTheMigration`.
