# Differences from the drivers that remain

**Found by** a model, comparing the wrapper with the bare drivers.

**Symptom.** 39 of 776 checks differ. Most accept or return more than the driver, as for a surplus parameter. One write beside an open result failed with 40001.

**Cause.** That write probably followed an undo of its row, by less than the age of the client's read position. An open result cannot be compared with a repetition.

**Fix.** Open, and not attempted.

**Test.** `SessionKnownIssueTest.writeBesideAnOpenResultIgnoresAnUndoThatItDidNotSee` and `surplusParameterIsRejected` are expected to fail.
