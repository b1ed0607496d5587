# An unopened `Blob` was refused after a lock wait

**Found by** a model, testing the real system (fixes32/04).

**Symptom.** Behind DBCP2 or `LazyConnectionDataSourceProxy`, the first use of a `Blob` after a replay failed with 0A000. It is a regression of the fix of clients7/09.

**Cause.** There, `unwrap(Connection.class)` returns a new handle for each borrow of one physical connection.

**Fix.** The guard compares the driver's connections, as `ConnectionLease` does. If the replay runs on another one, the failure is the retryable 40001.

**Cost.** None.

**Test.** `ReplayedValueTest.unopenedLargeObjectIsReadableAfterAReplay` covers the default pool. The two data sources were checked with the tester's script.
