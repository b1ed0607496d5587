# A branch returned a count before it held the lock

**Found by** the oracle test, which then exempted the case.

**Symptom.** An insert over an undecided delete returned 2, and its commit failed with 40001, where the bare database reports a duplicate.

**Cause.** Locks that the parameters did not name waited for the request before the local commit.

**Fix.** Only locks that earlier branches of the transaction hold are deferred. It costs one request per insert and per write by a secondary key; the latency was not measured. The exemption is deleted. The scans of `RandomTransactionTest` still opt out (K58).

**Test.** `DeferredLockTest.insertReportsNoSuccessOverUndecidedDelete`, `countThatUndoChangesIsNotReturned` and `ReadValidationPropertyTest`.
