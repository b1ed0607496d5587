# The repair after a forced recovery missed a lost transaction

**Found by** a model, testing the real system.

**Symptom.** `recover undo-records` omitted a record whose home group had lost its log. A minute later its lock was released, and the write stayed.

**Cause.** Any participation in the resource's group counted as a coming order. One that its home group does not know is discarded instead.

**Fix.** An undecided participation counts only if the home group lists it as a member. The groups are asked twice, since an outcome can be in transit.

**Test.** `UndoRecordCommandsTest.lockedRecordIsAnOrphanIfItsHomeGroupLostTheTransaction`.
