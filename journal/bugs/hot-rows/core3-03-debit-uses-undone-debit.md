# A debit returned an undone debit, or was accepted because of one

**Found by** a model, testing the real system.

**Symptom.** Generated keys, `RETURNING sold`, `sold >= 50`, `version = 1` (core3/10) and `100 - quantity >= 50` used undone amounts.

**Cause.** The test for a reservation missed these uses.

**Fix.** Whole rows and other comparisons take the write lock. A reservation marks each other column that it adds to, and a debit that names such a column validates that mark. A write lock there would have serialized every debit with `deleted = 0`; it now costs one request, and is not combined.

**Test.** `UndoneDebitTest`.
