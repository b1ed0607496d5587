# A range read waits for every writer of its table

**Found by** a model, reading the code.

**Symptom.** `UPDATE ... WHERE id < 3` waits for the writer of row 3.

**Cause.** The coordinator stores hashes of keys, which have no order.

**Fix.** **None**, and none was built. Depending only on the returned rows is unsafe, because an undecided delete hides a row of the range. No result is wrong.

**Test.** `SessionKnownIssueTest.rangeWriteDoesNotWaitForRowOutsideItsRange` is expected to fail.
