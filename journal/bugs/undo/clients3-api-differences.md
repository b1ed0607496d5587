# Differences from the drivers that remain

**Found by** a model, comparing the wrapper with the bare drivers.

**Symptom.** 39 of 776 checks differ. Most accept or return more than the driver, as for a surplus parameter. One write beside an open result failed with 40001.

**Cause.** Probably an earlier query of that thread, which an open result does not replace; the test reproduces the error that way. An undo after the open query alone did not cause it.

**Fix.** Open. Attempt for the write: any later scan replaces the thread's earlier queries of its table. The test then passed, but `EarlierReadTest.scanWithOtherParametersDoesNotHideUndoneRead`
saved an undone value on all four databases, because a scan may not return the row. The other differences were not attempted.

**Test.** `SessionKnownIssueTest.writeBesideAnOpenResultIgnoresAnUndoThatItDidNotSee` is expected to fail. The surplus parameter was [fixed later](../jdbc/surplus-parameter.md).
