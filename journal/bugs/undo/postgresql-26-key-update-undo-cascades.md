# The undo of a key update was parked

A model found it while testing the released programs. Exchanged or renumbered parent keys stayed, if a child had `ON DELETE
CASCADE`.

## Cause

A key update is recorded as a delete and an insert, so its undo deletes a parent that still has children.

## Fix

If the reverse order would cascade, `NetPlan` writes each row once, from its stored to its restored state, and deletes last. A
refusal after a trial was rejected, because key updates are documented.

## Test

`ParkedUndoTest`.
