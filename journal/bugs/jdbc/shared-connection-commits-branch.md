# A data source that shares a connection commits an open branch

**Found by** a model, testing the real system (fixes19/02). The first fix covered only the starter.

**Symptom.** `QuorateDataSource.wrap` gets a data source that returns one physical connection to two borrowers. The second one's commit saves the first one's writes without an undo record.

**Cause.** The wrapper assumed that a borrowed connection is exclusive.

**Fix.** Each session holds the `ConnectionLease` of its physical connection, and a second borrower is refused with 0A000. The refused handle is not closed, since that could end the owner's transaction.
A lease whose handle is closed is free, for pools that reclaim abandoned connections.
A lease cannot see a caller that bypasses the wrapper, so `wrap` also refuses Spring's two sharing data sources.

**Rejected.** `unwrap(Connection.class)` as the identity: Spring's proxies return themselves. Their metadata leads to the target.
Two borrows at startup: they block on a pool of one, and the transaction-aware proxy shares only in a transaction.

**Cost.** Two compare-and-set operations for each borrow. A `SingleConnectionDataSource` on SQLite must become a pool of one.

**Limit.** A custom data source is not detected if it shares connections and also hides them in both `unwrap` and the metadata.

**Test.** `SharedConnectionTest`, `SharedDataSourceTest`.
