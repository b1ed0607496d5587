# A second run of a query hides the undone value of the first

**Found** by a model, testing the real system (fixes6/02). An undone price was inserted after its query had run again.

**Cause.** A run replaced the previous one unless it read by primary key.

**Fix.** Runs by any index are kept, so the write of a polling loop can fail once after an undo of a matching row. [A later fix](../undo/repeated-scan-hides-undone-read.md) keeps scans too.

**Test.** `EarlierReadTest.newRunOfAnIndexedQueryDoesNotHideUndoneValue`
