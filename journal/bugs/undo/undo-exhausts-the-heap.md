# A service cannot undo what it wrote with the same heap

**Found by** a model, testing release 0.4.

**Symptom.** A transaction deleted 150 rows of 1 MiB with a heap of 512 MiB. Every attempt of its undo ended in an `OutOfMemoryError`.

**Cause.** An undo loads all records of its transaction, and only each record had a limit.

**Fix.** [The local commit that would make the undo too large is refused](../../decisions/undo/memory-budget.md). In that case it is the 32nd deletion, and the others are undone in 1 s.

**Cost.** A transaction whose undo would need over half of the heap fails, although it might have committed. A branch has one more query once its transaction has 256 KiB of records.

**Test.** `UndoMemoryBudgetTest`.
