# A local delete cascaded past global locks

**Found by** a model, testing the real system.

**Symptom.** The cascade passed through a table with a trigger, changed an undecided row, and parked its undo.

**Cause.** Outside a branch, the capture stopped silently at a child that branches cannot write.

**Fix.** The capture refuses there too, so the delete runs uncaptured and waits for the writers of every table that it reaches.

**Test.** `LockCoverageTest.localDeleteWaitsForRowsBeyondRefusedChild`.
