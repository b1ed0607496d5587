# After the upgrade, a debit committed on a value that an undo of 0.2 removed

**Found by.** A model, testing the real system (operator5/04).

**Symptom.** Release 0.2 had rolled back `SET quantity = quantity - 5, sold = sold + 5`, and its undo was parked. After the upgrade, a debit
with `AND sold >= 5 RETURNING sold` did not wait, and committed.

**Cause.** Such a debit reads only the marks "addition to COLUMN" and "addition to row", which 0.2 did not write.

**Fix.** The table-level marks of a debit have new names, so the old ones identify a debit of 0.2. A debit that reads another number also waits for
those. Every other read of debits matches both names.

**Rejected.** Reading the marks that both releases write would make the buyers of one row wait for each other, for good.

**Cost.** Up to two more keys in a read of a table with a reservable column. While a debit of 0.2 is pending, a debit that reads another
number waits for it in any row of the table.

**Test.** `UndoneDebitTest#debitOfReleaseWithoutAdditionMarksIsAwaited`.
