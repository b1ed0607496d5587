# A bound was not checked without a key, or in a key update

**Found by** a model, testing the real system.

**Symptom.** A quantity with the bound 0 committed as -4.

**Cause.** Those updates are recorded as deletes and inserts, and only updates were checked.

**Fix.** The old and new rows are sorted by the counter and checked in pairs.

**Test.** `LockCoverageTest.boundHoldsWithoutKeyAndInKeyUpdate`.
