# A read of an unwrapped replica is refused

**Found** by a model, testing the real system (fixes10/05). A query on a lazy proxy's `readOnlyDataSource` failed through a `TransactionAwareDataSourceProxy`, and with open-in-view after the read-only transaction.

**Cause.** The guard of 85737028 exempts a connection only between its `setReadOnly(true)` and `setReadOnly(false)`. The transaction-aware proxy's guard sees neither call, and open-in-view keeps the connection after the second.

**Fix.** A `TransactionAwareDataSourceProxy` whose target is guarded leaves the check of statements to that guard.

With open-in-view, a connection that has run a statement while read-only stays usable for reads, which `ReplicaStatements` recognizes by their text. A permanent exemption was
rejected: a later write uses the same connection. The same check closes a lead of that tester: a write on a read-only connection whose pool accepts writes survived the rollback.

**Limit.** The replica has no catalog, so a function's body is unknown. A query with a function passes while the connection is marked read-only, as before, and may be refused afterwards unless its pool is read-only.
The database now refuses its writes (bug-replica-accepts-select-into.md).

**Test.** `LifecycleTest.transactionAwareProxyUsesTheGuardOfItsTarget`, `replicaIsReadableAfterReadOnlyTransaction` and `unwrappedReplicaRefusesWrites`

Closed in release 0.4: a global transaction runs no statement on that connection. See [outage-reads.md](../../decisions/reads/outage-reads.md#replicas).
