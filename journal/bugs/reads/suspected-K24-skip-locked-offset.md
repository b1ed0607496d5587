# SKIP LOCKED counted a globally locked row towards OFFSET

**Found by** a model, reading the code, and then testing the real system.

**Symptom.** The query returned row 2 instead of row 3.

**Cause.** Only the rows after the offset were checked.

**Fix.** One more query selects the rows within the offset, which are skipped or locked like the others. An offset on a join is refused.

**Test.** `LockCoverageTest.globallyLockedRowDoesNotCountTowardsOffset`.
