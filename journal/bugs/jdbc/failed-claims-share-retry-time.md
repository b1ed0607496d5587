# An order that fails its batch delayed the untried rest of that batch

**Found by** a model that read the code. A test of the coordinator confirmed it.

**Symptom.** After each failing order that `FailedClaims` isolated, the other parts of its batch waited for 2 s with their locks, although the database was idle.

**Cause.** One retry time applied to isolated orders and to untried parts.

**Fix.** During that delay an untried part is sent whenever no other work is due.

**Rejected without a run.** A retry time for each claim, or no delay for untried parts. Failed claims precede new work, so many failing orders would then take every batch.

**Tests.** `PhaseTwoTest.failingOrdersDoNotDelayTheRestOfTheirBatchByTheirRetryDelays`; `newOrderPrecedesTheBisectionOfFailingOrders` guards new work.
