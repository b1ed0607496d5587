# A query of a global transaction fills a cache with an undone value

**Found by** a model that tested release 0.4.

**Symptom.** Another thread committed an order at the cached price after its undo.

**Cause.** Only a later write of the same transaction validated the query.

**Fix.** The query is decided before it returns.

**Test.** `DecidedReadTest#queryOfAGlobalTransactionIsDecidedExceptForItsOwnWrites` and `CommittedStateTest`.

**Cost.** One coordinator check for each such query, unless its transaction holds the rows. `DisjointReadTest` counts them.
