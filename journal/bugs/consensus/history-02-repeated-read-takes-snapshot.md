# A repeated read took InnoDB's snapshot

**Found by.** A model, testing the running system.

**Symptom.** An update was lost under `FOR UPDATE`.

**Cause.** The stale read of an ended local transaction was repeated inside the next one, ahead of its lock.

**Fix.** It is repeated in a transaction of its own, for one more rollback.

**Test.** `SnapshotEquivalenceTest`: after generated statements, with and without a stale read, another connection commits, and the first
query must equal the bare driver's.
