# The undo of a parent that adopted an orphan was parked

A model found it while testing the released programs. A load without foreign-key checks had left the orphan.

## Cause

New parents were looked up only if a sample of one numeric column showed orphans, and not at all if the children were unreadable.

## Fix

Each parent with an assigned key is looked up if its children are indexed or few. Where no query can tell, the branch tries its
undo. Cost: one query per such branch.

Still a conflict: an orphan among more than 256 unindexed children of a validated key. Only a scan of that table finds it, and
every insert of a parent would pay for it in the default schemas of ORMs on PostgreSQL.

## Test

The two orphan cases of `ParkedUndoTest`.

## Attempt at the rest

Looking up every assigned parent key, also without an index, raised an insert from 21-26 ms to 165-185 ms with 5 million children, on a busy
machine. The time grows with the table, so at some size every insert would exceed its transaction's timeout. That is worse than a parked undo,
which loses nothing and needs a load that has violated a validated key, so it was reverted.
`UndoKnownIssueTest#undoOfParentOfOrphanAmongManyUnindexedChildrenIsNoConflict` is expected to fail.

The open cases are decided in [rejected-undos.md](../../decisions/undo/rejected-undos.md).
