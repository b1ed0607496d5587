# The capture of an insert took InnoDB's snapshot

**Found by.** A model, reading the code and the documents; another reproduced it.

**Symptom.** After `INSERT ... SELECT`, a keyless insert or a mixed upsert (mysql/11), a read under a later lock missed a commit.

**Cause.** The search for the inserted rows is a plain query.

**Fix.** `Session.executeSelect` notes any query of the wrapper without a lock that precedes the application's first. The application's
queries then take shared locks, so they read the latest rows. A read through a view or a routine is refused in that state, because the
clause may not reach it. Locking the search instead was rejected: it relies on the snapshot to hide the keys of other transactions. The cost
is that such queries can wait or deadlock.

**Test.** `SnapshotEquivalenceTest`: after generated statements, with and without a stale read, another connection commits, and the first
query must equal the bare driver's.
