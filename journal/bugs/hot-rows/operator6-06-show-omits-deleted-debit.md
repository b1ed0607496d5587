# `recover show` omitted the deleted row of a debit

**Found by.** A model, testing the real system (operator6/06).

**Symptom.** The undo was parked for a missing row, and the command printed "No row has changed since."

**Cause.** The command plans the undo as `restore` does, which skips such a row without a report entry.

**Fix.** The report lists the skipped debits. They are not in its digest, which `restore` compares with that of the parked order.

**Test.** `OperatorRepairTest#conflictsNameTheDeletedRowOfADebit`.
