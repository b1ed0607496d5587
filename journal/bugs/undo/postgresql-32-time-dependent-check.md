# A time-dependent CHECK parked an undo

A model found it while testing the released programs. An expired row under `CHECK (expires_at > now())` could not be inserted
again.

## Cause

Only constraints that are not validated were tested against the before image.

## Fix

A check that reads the clock must hold for the row in 100 years. A trial would accept a row that expires before the real undo.
Cost: such rows are refused although most undos would come in time. For stored functions and domains, see
[clients6/06](clients6-06-old-row-is-rejected.md).

## Test

`PostgresqlUndoTest.deleteUnderCheckThatExpiresIsRefused`.
