# Equal arrays and cubes had different locks on PostgreSQL

**Found by.** A model that tested release 0.4. Another spelling of a freed unique value was inserted, and the undo was parked.

**Cause.** The decision to hash looked at the name of the element type, without resolving domains or composite types.

**Fix.** It resolves them. `cube` and `seg` have no hash function, so all their values share a lock.

**Test.** `UncommonSqlTest#equalArraysShareALock`.

**Cost.** The first fix replaced the lock keys of 0.4, which [caused another bug](lock-keys-differ-between-releases.md). A write now takes both keys.
