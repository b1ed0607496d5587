# A write on an unwrapped read-only connection survives a rollback

**Found by** a model, testing the real system, with a `readOnlyDataSource` whose database accepts writes.

**Cause.** A connection that was marked read-only accepted `CALL` and `DO`. A statement that was created before the global transaction had no guard.

**Fix.** A procedure or an unknown verb needs a pool that is read-only. Each statement of an unwrapped connection verifies each execution, including its batch.

**Cost.** A proxy for each such statement, also outside transactions. A reading procedure or `EXPLAIN` is refused in a global transaction until the pool is declared read-only.

**Test.** `LifecycleTest.unwrappedReplicaRefusesWrites`
