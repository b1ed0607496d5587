# A waiting dump stopped phase two

**Found by** a model, testing the restore marker on the real system (fixes26/01).

**Symptom.** While `mysqldump --lock-tables` waited for an open transaction, no undo of the database was applied.

**Cause.** The dump locks tables by name, so it held the marker. Each batch waited for that lock before its orders, and failed.

**Fix.** Phase two tests the lock first, and skips the marker's update if it is taken. Only the repair after a rebind still fails the batch, because a later batch could not repeat it.

**Cost.** One more query per update of the marker. On MySQL it waits 50 ms once per second while the lock is held.

**Test.** `RunningRestoreTest#dumpThatHasLockedOnlyTheMarkerDoesNotStopPhaseTwo`.

**Outcome.** The marker was then [removed](operator2-02-restore-in-place.md), with this fix and its test.
