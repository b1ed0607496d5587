# A `Blob` read another large object after a replay

**Found by** a model, testing the real system (fixes32/02).

**Symptom.** On PostgreSQL, a `Blob` that was opened before a lock wait returned the content of one that was opened after it.

**Cause.** The rollback closes the descriptor, which the driver keeps and the server reuses. `LargeObjectGuard` compared only the physical connection.

**Fix.** The guard also compares the database transaction of the object's first call, and `LargeObjectStreams` does so for its streams. A stale use aborts the
local transaction with 40001, which a stream throws as the cause of an `IOException`. A stale `free`, or `close` of an input stream, sends nothing.

**Cost.** Such a transaction must be retried.

**Test.** `ReplayedValueTest`.
