# A read of an unwrapped replica is refused

**Found** by a model, testing the real system (fixes10/05). A query on a lazy proxy's `readOnlyDataSource` failed through a `TransactionAwareDataSourceProxy`, and with open-in-view after the read-only transaction.

**Cause.** The guard of 85737028 exempts a connection only between its `setReadOnly(true)` and `setReadOnly(false)`. The transaction-aware proxy's guard sees neither call, and open-in-view keeps the connection after the second.

**Fix.** A `TransactionAwareDataSourceProxy` whose target is guarded leaves the check of statements to that guard.

**Open.** The open-in-view case. A permanent exemption was rejected without being built: a later write uses the same connection, and would survive the rollback if that database accepts it. 85737028 stays, because the bug that it fixed kept rolled-back writes.

**Test.** `LifecycleTest.transactionAwareProxyUsesTheGuardOfItsTarget`; `replicaIsReadableAfterReadOnlyTransaction` is expected to fail.
