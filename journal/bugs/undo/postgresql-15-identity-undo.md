# The undo of an updated identity never completed

A model found it while testing the released programs. Each attempt failed with 428C9.

## Cause

No `UPDATE` can assign a value to a `GENERATED ALWAYS` column.

## Fix

A branch that changes an identity tries its undo before it commits, and is refused if that fails. A delete and an insert would
fire cascades and triggers.

## Test

`PostgresqlUndoTest.updateOfIdentityThatNoUndoMayAssignIsRefused`.
