# An undo deadlocks with the checkouts of two hot rows

**Found by** a model, testing a shop on release 0.4.

**Symptom.** With 5% rollbacks, payments that credit a seller and a fee account fell from 136 to 47 per second, with 114 lock timeouts and an undo that was 27 s old.

**Cause.** The undo locked the rows in the reverse order of the branches, and kept those of earlier undos in its batch.

**Fix.** [An undo locks shared rows in the branches' order, and later ones wait for none](../../decisions/undo/lock-order.md). One run on a busy machine had 125 payments per second without rollbacks and 132 with them, no lock timeout, and undos of at most 0.3 s.

**Test.** `UndoProgressTest`.
