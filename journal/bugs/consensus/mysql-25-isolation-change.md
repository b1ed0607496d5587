# A change of the isolation level validated an old snapshot

**Found by.** A model, testing the running system.

**Symptom.** An undone value was committed.

**Cause.** The new level was applied to the open transaction, which keeps the old one.

**Fix.** After such a call the level counts as unknown for that connection, and the transaction is not replayed.

**Test.** `SessionEquivalenceTest#isolationLevelOfNextTransactionDoesNotValidateOldSnapshot`.
