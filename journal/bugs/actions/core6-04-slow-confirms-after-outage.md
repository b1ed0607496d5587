# After an outage, a backlog of slow confirms grew beside idle workers

**Found by** a model, testing the real system (core6/04).

**Symptom.** With one instance and 50 confirms of 2 s per second, the stored rows grew from 2,000 to 6,000 in the 80 s after an outage.

**Cause.** A late callback is reported as blocked, and settles at its next delivery. Blocked orders enlarged the next batch only if another instance was polling, so the only one repeated at most 16 per batch.

**Fix.** A report counts the orders that have succeeded after an earlier report, and the next batch grows by that many.

**Failed attempts.** The first version enlarged the batch for every blocked order, which would multiply the attempts at a provider that refuses at once. The second did so after batches of at least 500 ms.
A model showed (fixes21/03) that callbacks which fail after 2 s then occupied all workers, and delayed another action by 10 s instead of 1 s. The leader cannot tell those from late successes.

**Cost.** One more field in `OrderReport` and `PhaseTwoReport.Applied`.

**Tests.** `PhaseTwoTest.onlyInstanceDrainsABacklogOfSlowCallbacksUnderLoad` and `callbacksThatFailSlowly*`; `PhaseTwoWorkersTest.orderThatSucceedsAfterItsReportIsCountedOnce`.
