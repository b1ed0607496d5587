# An unwrapped replica accepted `BEGIN`, and refused `COMMIT`

**Found by** a model, testing the real system (fixes26/04).

**Symptom.** The connection returned to its pool inside the transaction. The next borrower read an old snapshot.

**Cause.** `ReplicaStatements` counted `COMMIT` and `ROLLBACK` as possible writes unless the pool was read-only.

**Fix.** Either is accepted as a single statement. `DISCARD ALL`, which 603b6500 had put into a transaction where it fails, runs outside one again.

**Test.** `ReplicaWriteTest.sqlEndsTheTransactionThatItBegins`

Closed in release 0.4: a global transaction runs no statement on that connection. See [outage-reads.md](../../decisions/reads/outage-reads.md#replicas).
