# An old rollback stalled an unrelated request

**Found by** a model, testing the real system.

**Symptom.** A request waited 10 s because its pooled thread had once rolled back a row that another transaction now held.

**Cause.** The thread waited for any holder of one written key.

**Fix.** A lock check can name a holder, and `PendingUndo` polls that in the background from the rollback on, at a quarter of the elapsed time and at least once a second. Each rollback with a write costs some unlogged checks. Comparing a check inside the transaction with one outside would have needed no new field, but cannot tell who holds a shared reservation.

**Test.** `ReadAfterRollbackTest.finishedUndoDoesNotMakeItsThreadWaitForALaterHolder`.
