# A thread read the undone value of its earlier rollback

**Found by** a model, testing the real system.

**Symptom.** After one exception closed two transactions, the handler read a balance of 70 instead of 100, and saved it.

**Cause.** One thread-local held the last rollback only, and a failed `commitAsync` recorded nothing.

**Fix.** `PendingUndos` keeps every rollback of a thread, per database, until its undo is applied. Any failed commit counts, also one with an unknown outcome, for the thread that requested it.

**Test.** `ReadAfterRollbackTest.readFailsUntilEveryRollbackOfItsThreadIsUndone`.
