# The local rollback of a query failed its branch

**Found by** a model, testing the fixes for release 0.5.

**Symptom.** The first local transaction wrote under a savepoint that it did not release. A later one only read and rolled back, and the global transaction failed.

**Cause.** The branch counts the transaction ids that its session has locked, and assumed one outside its own savepoint. Each open savepoint that has written adds one.

**Fix.** If the count suggests a write, the branch rolls back to its savepoint and counts again. Only a lower count shows a write.

**Tests.** `HiddenEffectTest#savepointOfCommittedTransactionIsNoWriteOfLaterQuery`.

**Cost.** Three round trips for such a rollback.
