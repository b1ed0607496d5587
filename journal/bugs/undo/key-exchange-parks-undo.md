# An exchange of referenced keys parked its undo

**Found by** a model, running `ParkedUndoTest#randomWritesAreUndoneOrRefused` with 120 seeds (15 and 49). On PostgreSQL the undo stayed blocked.

**Cause.** The undo cannot delete a referenced row, so it exchanges the other values instead. A unique column or an identity forbids that.

**Fix.** A branch that deletes and inserts one key of a referenced table tries its undo first, and is refused if that fails. It costs such a branch,
including a `REPLACE`, a second write. The first attempt covered only cascading keys, and missed `ON DELETE RESTRICT`.

**Test.** `ParkedUndoTest#exchangeOfReferencedKeysBesideUniqueValuesIsRefused`. The 120 seeds now pass.
