# A debit took InnoDB's snapshot

**Found by.** A model, testing the running system.

**Symptom.** A later read under a lock missed a commit, and overwrote it (K1, and the first case of mysql/11).

**Cause.** The lookup of deferred credits was a plain query.

**Fix.** Credits apply at once; see [history/01](history-01-credit-applied-twice.md). The lookup is gone.

**Test.** `SnapshotEquivalenceTest`: after generated statements, with and without a stale read, another connection commits, and the first
query must equal the bare driver's.
