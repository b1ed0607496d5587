# A rolled-back debit keeps its modification time

A model found it in the documents, where it was a caveat. After the undo of a debit, `updated_at` is not what it was.

## Cause

Debits of one row overlap, so none has a valid before image.

## Fix

None is possible while debits are concurrent. Let A and B debit a row within one tick of the column, which changes from t0 to t1.
B commits and its record is deleted. The row and A's record, even with t0 in it, then have the same times as if B had never run,
but the undo of A must leave t1 in one case and t0 in the other. The amount does not tell them apart from a third case, in which B
is undecided and later rolls back with t1 as its before image. Passing t0 on to B's record would make one undo rewrite other
transactions' records, including uncommitted ones. A time that is too late makes a reader look at an unchanged row again; one that
is too early hides a committed change. So the later time stays.

## Test

`UndoKnownIssueTest#undoOfDebitRestoresModificationTime`, expected to fail. For a time that a trigger assigns, see `journal/bugs/undo/trigger-modification-time.md`.

**Closed** by [modification-times.md](../../decisions/undo/modification-times.md).
