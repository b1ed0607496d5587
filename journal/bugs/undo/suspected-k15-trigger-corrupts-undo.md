# An undo fired a trigger that corrupted columns

A model found it in the documents, where it was a caveat, and reproduced it on the released programs. An undone delete turned
`paid` into `unpaid`, and 500 cents into 50,000.

## Cause

Every trigger that assigns its own row was accepted, the undo fired it, and nothing compared the result.

## Fix

`RestoredRows` reads the rows again before an undo commits, and each statement's count is checked. That turns any silent
inexactness into a conflict, whatever its cause. An operator's restore and code that is declared safe are exempt.

To keep such conflicts from arising, the undo of a delete updates what an insert trigger has changed, and `UndoTrial` runs the
undo in a savepoint before the local commit and refuses the branch if it is inexact. A trial proves nothing about a trigger that
reads the time or the session, nor about a debit, which has no images, so those tables are refused.

Rejected: refusing all such triggers, which includes `lower(NEW.email)` and text-search vectors; and `session_replication_role`,
which needs a privilege and has no equivalent on MySQL. A trigger that sets `updated_at` overrides every assignment, so no SQL can
restore that column; it holds the time of the undo, which is the row's last write.

Cost: one more query per table and undo. A branch that changes a row with such triggers writes it twice.

## Test

`ExactUndoPropertyTest` fails at its first or second seed on all three servers without the fix. `UndoVerificationTest`,
`OwnRowTriggerTest`.
