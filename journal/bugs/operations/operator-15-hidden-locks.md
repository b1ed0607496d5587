# Status hid locks before a backup

**Found by** a model that tested the real system (operator/15).

**Symptom.** Backups that were taken by the manual's condition disagreed.

**Cause.** Locks were printed only beside a backlog, and the condition ignored open transactions.

**Fix.** Every resource with a lock is printed, and the condition names `OPEN` and `UNSETTLED`.

**Test.** `OperatorCommandsTest.transactionIsListedShownAndItsConflictResolved`.
