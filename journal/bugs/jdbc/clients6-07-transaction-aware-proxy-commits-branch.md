# An id allocation commits an open branch through a `TransactionAwareDataSourceProxy`

**Found by** a model, testing the real system (clients6/07).

**Symptom.** The only data source bean is that proxy around a pool. A transaction writes a row and then allocates an id from a table. The row commits without an undo record, and survives the rollback.

**Cause.** `DataSourcePostProcessor` wrapped the proxy as if it were a pool. The proxy returns the thread's one connection to every caller, so work that commits "another connection of the pool" committed the branch's.

**Fix.** `TransactionAwareProxies` moves the proxy above the wrapper, as if the pool were a bean. Work in `callUnwrapped` bypasses such a proxy; it would otherwise commit the local transaction early, or leave an unwrapped connection bound to the thread.

**Cost.** Such a proxy's class must not be final. One behind a third-party wrapper, whose target cannot be replaced, stops the startup.

**Regression and gaps**, which another model found on the real system. The first version wrapped only the proxy's target, so Quorate's own connections missed the schema or credentials of a data source above the proxy (fixes19/07).
It also missed a proxy below a bean from `QuorateDataSource.wrap`, or behind a decorator without `isWrapperFor` (fixes19/02). Both now stop the startup; the second is recognized by its connection's `toString`.
For `wrap` without the starter, see bug-shared-connection-commits-branch.md.

**Test.** `TransactionAwareProxyTest`
