# A deadlock during planning created stock

A model found it while testing the released programs. The application repeated a statement after error 1213, and the undo refunded
a debit that the server had rolled back.

## Cause

Only a failure inside a step aborted the local transaction, and planning queries run outside one.

## Fix

Every failure of a call passes `LocalTransaction.abortIfRolledBack`. No cost.

## Test

`MysqlUndoTest.deadlockDuringPlanningAbortsTransaction`.
