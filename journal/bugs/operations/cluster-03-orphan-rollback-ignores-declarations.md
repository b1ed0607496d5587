# The rollback of an orphaned record ignored the declarations

**Found by** a model that tested the real system (cluster/03 and cluster/12).

**Symptom.** `recover resolve` took a balance to -80, and refused a table with a declared modification time.

**Cause.** It did not fetch the logged declarations, and an undo adds the opposite amount without a check, which is safe only under a reservation.

**Fix.** The commands fetch them, and `OrphanBounds` checks the result under the row lock.

That check had two gaps. It counted an undecided addition of a running service as applied, whose later undo could then pass the bound.
It now reads the other undo records under the row lock, and counts their additions of the same direction as undone. Taking a reservation instead would need a running cluster and a transaction for the command.
A model that tested the real system (tester-operator/01) found the second: any other change of the row, such as a note, turned the check off. Now only a change that records the column does.

**Cost.** The rollback of a record with a bounded addition reads the whole undo table, while it holds the row's lock. A committed addition counts until its record is deleted, so the command can need a repetition.

**Test.** `OperatorRepairTest.rollbackOfAnOrphanedAdditionKeepsTheBounds`, `rollbackOfAnOrphanedCreditCountsOtherCreditsAsUndone` and `boundHoldsIfTheOrphanAlsoUpdatedAnotherColumn`. Only the script covers the modification time.
