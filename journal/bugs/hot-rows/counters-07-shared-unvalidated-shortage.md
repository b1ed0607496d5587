# A shortage was shared before its read was validated

**Found** by a model, testing the real system (counters/07). Two buyers waited for an exclusive write that was undone. One took the unit and rolled back, and the other was told that it is sold out.

**Cause.** The check of a failed debit looks only for debits. It recorded the failure for equal debits at once, although an undecided holder of the write lock had caused it.

**Fix.** A failure is shared after the step's last attempt, and only if its read is valid.

**Test.** `AdditionFormTest.failureBesideAnUndoneExclusiveWriteIsNotShared`

**Cost.** None.
