# Paging through conflicts omitted some

**Found by.** A model, testing the real system (operator/23).

**Symptom.** A page ended within a transaction that was parked in two databases, and `--after` skipped the second.

**Cause.** The limit counted entries, and the cursor is a transaction id.

**Fix.** A page includes all entries of its last transaction.

**Test.** `PhaseTwoTest#pageOfConflictsEndsBetweenTwoTransactions` (coordinator).
