# The rollback of an orphaned record ignored the declarations

**Found by** a model that tested the real system (cluster/03 and cluster/12).

**Symptom.** `recover resolve` took a balance to -80, and refused a table with a declared modification time.

**Cause.** It did not fetch the logged declarations, and an undo adds the opposite amount without a check, which is safe only under a reservation.

**Fix.** The commands fetch them, and `OrphanBounds` checks the result under the row lock. The command takes no global locks, so it counts an undecided addition of a running service as applied.

**Test.** `OperatorRepairTest.rollbackOfAnOrphanedAdditionKeepsTheBounds`. Only the script covers the modification time.
