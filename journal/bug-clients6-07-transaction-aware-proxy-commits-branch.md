# An id allocation commits an open branch through a `TransactionAwareDataSourceProxy`

**Found by** a model, testing the real system (clients6/07).

**Symptom.** The only data source bean is that proxy around a pool. A transaction writes a row and then allocates an id from a table. The row commits without an undo record, and survives the rollback.

**Cause.** `DataSourcePostProcessor` wrapped the proxy as if it were a pool. The proxy returns the thread's one connection to every caller, so work that commits "another connection of the pool" committed the branch's.

**Fix.** The wrapper now replaces the proxy's target, as if the pool were a bean. Work in `callUnwrapped` bypasses such a proxy; it would otherwise commit the local transaction early, or leave an unwrapped connection bound to the thread.

**Cost.** Such a proxy's class must not be final. One behind a third-party wrapper, whose target cannot be replaced, stops the startup.

**Test.** `TransactionAwareProxyTest`
