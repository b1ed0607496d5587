# READ COMMITTED on SQLite lost an update

**Found by.** A model, testing the running system.

**Symptom.** Both of two conflicting transactions committed.

**Cause.** The replay trusted a level that SQLite ignores.

**Fix.** SQLite's reads are always compared.

**Test.** `SessionEquivalenceTest#replayComparesReadThatLockOrIsolationProtected`.
