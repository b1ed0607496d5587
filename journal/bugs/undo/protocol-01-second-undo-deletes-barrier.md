# A second undo order deleted another branch's barrier

**Found by.** A model, testing the real system (protocol/01).

**Symptom.** Two open branches of one transaction in one database; the transaction rolls back. One branch sends a late acquire, and the
other then commits its debit for good. No fault is needed, and the status is healthy.

**Cause.** The late acquire registers a new participation, whose undo names only that branch. An order carried only the number of prepared
branches, so `BatchExecution` took every row that was not named as unvoted for an applied record, and had its barrier deleted.

**Fix.** Orders carry the ids of their prepared branches. A barrier is reported only if it is one of those, or if this delivery found its
record. Neither can commit again. It costs 24 bytes per pending order and 8 per branch. An order that a release before 0.3 logged has no
ids, so its redelivery leaves barriers to `BarrierExpiry`.

Filtering the report in the leader would also have protected clients of 0.2. It was rejected because a branch that commits before its grant
(R7) is named by no order, and its barrier would stay for hours.

**Test.** `PhaseTwoTest#secondUndoDoesNotReportTheBarrierOfAnotherBranch` (JDBC), and the simulator's late acquires.
With the old rule, 1 of 500 seeds failed if they came at random times, and 31 once they followed the branch's barrier.
