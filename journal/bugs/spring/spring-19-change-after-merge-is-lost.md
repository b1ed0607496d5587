# A change after a merge is lost

**Found** by a model, testing the real system (spring/19). A balance committed as 90 instead of 85.

**Cause.** A merge removed the entity's dirty check.

**Fix.** It replaces the check with one against the merged state.

**Test.** `SuspensionTest.changeAfterMergeIsRefused`
