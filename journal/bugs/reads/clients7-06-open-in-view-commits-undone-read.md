# With open-in-view, a transaction committed after an undone read

**Found by** a model, testing the real system (clients7/06).

**Symptom.** A controller loaded a booking whose confirmation was undecided. Its global transaction called `findById` again, saw the confirmation, and charged another service. The charge committed, and the confirmation was undone.

**Cause.** The request's persistence context answered without SQL. Only a write to the same database validated the request's earlier queries.

**Fix.** If a persistence context has entities at the begin, the transaction adopts the request's queries in that database, and validates them with its own reads.

**Regression,** which a model found on the real system (fixes28/01). The request kept a rejected query after a new read, so every second transaction rolled back.
A transaction that does not commit now tells the scopes of the request and its connection, as a failed write does.

**Rejected without a run.** Clearing the persistence context at the begin loses the changes of an entity that the controller passes in. Refreshing its entities defeats optimistic locking.

**Cost.** Such a transaction waits for the writers of all earlier queries of the handler, as a write already did. The queries of a servlet filter are not covered,
and as for a write, neither is a scan whose result is too large to compare (fixes28/06): on a busy table, any undo would fail it.

**Test.** `CachedEntityTest.globalTransactionThatFindsUndoneEntityRollsBack`; its control is `transactionsThatUseCommittedEntityCommit`.
`globalTransactionThatFindsUndoneEntityOfLargeScanRollsBack` is expected to fail.

Closed in release 0.4, except for provisional results: [local queries return only decided rows](../../decisions/reads/decided-reads.md).
