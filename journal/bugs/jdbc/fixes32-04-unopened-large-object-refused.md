# An unopened `Blob` was refused after a lock wait

**Found by** a model, testing the real system (fixes32/04).

**Symptom.** Behind DBCP2 or `LazyConnectionDataSourceProxy`, the first use of a `Blob` after a replay failed with 0A000. It is a regression of the fix of clients7/09.

**Cause.** There, `unwrap(Connection.class)` returns a new handle for each borrow of one physical connection.

**Fix.** The guard unwraps pgJDBC's own interface. If the replay runs on another physical connection, the failure is the retryable 40001.

**Failed attempt.** `ConnectionLease.findPhysicalConnection`: with it, both data sources still failed, with 40001.

**Cost.** None.

**Test.** `ReplayedValueTest.unopenedLargeObjectIsReadableThroughANewHandle`.
