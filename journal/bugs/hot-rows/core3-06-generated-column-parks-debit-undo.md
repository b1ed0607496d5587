# A constraint on a generated column parked the undo of a debit

**Found by** a model, testing the real system. A debit to 0 freed a unique generated value, and another writer took it.

**Cause.** A reservation takes no value locks, so a reservable column must be outside keys and checks. That test did not follow generated columns.

**Fix.** It follows them, for version columns and modification times too. Such a declaration is refused.

**Test.** `GeneratedCounterTest`.
