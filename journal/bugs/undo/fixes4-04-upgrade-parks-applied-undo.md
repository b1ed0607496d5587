# The upgrade from 0.1 parks an applied undo

**Found by** a model, testing the real system.

**Symptom.** A service of 0.1 stopped between an undo and its report. After the upgrade the order was parked as lost, and its rows stayed locked.

**Cause.** Release 0.1 deleted an applied record, and left no barrier.

**Fix.** **None is possible without a worse bug.** The new instance sees an order for one prepared branch, and no row. It sees the same if `quorate_undo` has lost that row while the
write remains: the order has no row image, and 0.1 stored nothing per applied order. Finishing such orders would leave the write of a rolled-back transaction in that case.
Parking loses nothing, and `keep` ends it. The upgrade steps now drain the backlog first. `journal/bugs/undo/upgrade-half-finished-actions.md` has the same cause.

**Test.** `UndoKnownIssueTest#unreportedUndoOfFirstReleaseIsNotParked` is expected to fail.
