# A write on an unwrapped read-only connection survives a rollback

**Found by** a model, testing the real system, with a `readOnlyDataSource` whose database accepts writes.

**Cause.** A connection that was marked read-only accepted `CALL` and `DO`. A statement that was created before the global transaction had no guard.

**Fix.** A procedure, a block or `EXECUTE` needs a pool that is read-only. Each statement of an unwrapped connection verifies each execution, including its batch.

**Cost.** A proxy for each such statement, also outside transactions. A reading procedure is refused in a global transaction until the pool is declared read-only.

**Regression.** The first version refused every verb that it did not know, and so `{? = call f()}`, `EXPLAIN`, `DECLARE` and `RESET`. Another model found that on the real system (fixes13/08).
The second accepted `COPY` and `EXPLAIN ANALYZE CREATE TABLE` (fixes17/04), which now need a read-only pool too. `SELECT ... INTO` and functions that write followed later (bug-replica-accepts-select-into.md).

**Test.** `LifecycleTest.unwrappedReplicaRefusesWrites` and `replicaIsReadableAfterReadOnlyTransaction`

Closed in release 0.4: a global transaction runs no statement on that connection. See [outage-reads.md](../../decisions/reads/outage-reads.md#replicas).
