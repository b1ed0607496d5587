# Tests changed for small batches on PostgreSQL

A batch of up to 64 entries now has the [code guard in its plan](../decisions/jdbc/overlapped-locking-read.md#the-batches).

| Test | Change | Reason |
|---|---|---|
| `RoundTripTest#publicationAndTimeZoneChecksTakeNoRoundTrip` | A further batch takes one round trip instead of two | The assertion is gone |
| `CodeGuardTest#functionThatPrecedesABatchLeavesNoRow` | It runs with 3 entries as before, and also with 65 | Only the larger batch still reaches the assertion and the write count. Without that count, its update and its delete fail the test |
