# A range read waits for every writer of its table

**Found by** a model, reading the code.

**Symptom.** `UPDATE ... WHERE id < 3` waits for the writer of row 3.

**Cause.** The coordinator stores hashes of keys, which have no order.

**Fix.** **None.** Attempt: such a write depends only on the rows that it locks. The test then passed, but an undecided write can hide a row of the range:
6 of 12 runs of `ReadValidationPropertyTest` differed from their oracle, and `MissedRowTest` failed on all four databases. The code is in the commit of [K12's fourth attempt](suspected-K12-undone-value-saved.md).

**Test.** `SessionKnownIssueTest.rangeWriteDoesNotWaitForRowOutsideItsRange` is expected to fail.
