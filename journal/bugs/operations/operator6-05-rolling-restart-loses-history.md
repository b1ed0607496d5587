# A fast rolling restart lost the console's history

**Found by** a model, testing the real system (operator6/05).

**Symptom.** With 2.5 s per node, no sample from before the restart remained.

**Cause.** A node copied a peer's history only with its first sample, after 5 s.

**Fix.** It also tries every 500 ms from its start, until a peer has answered. `/ready` does not wait for that.

**Cost.** One more status query at each start.

**Test.** `MonitoringTest.restartedNodeCopiesTheHistoryBeforeItsFirstSample`.
