# A caught failed write committed in prepared mode

**Found by** a model, testing release 0.4.

**Symptom.** A participant caught the failure of its debit, and the order committed without it. With undo records it rolls back.

**Cause.** A failed statement and a local rollback returned to a savepoint, and did not mark the context.

**Fix.** A local transaction that may have written and does not commit fails the branch. So does the commit of a failed batch, unless a rollback to a savepoint covers it.

**Tests.** `FailureConformanceTest`.

**Cost.** None. A write in autocommit mode no longer needs a savepoint, which saves a round trip.
