# After an outage, a backlog of slow confirms grew beside idle workers

**Found by** a model, testing the real system (core6/04).

**Symptom.** With one instance and 50 confirms of 2 s per second, the stored rows grew from 2,000 to 6,000 in the 80 s after an outage.

**Cause.** A late callback is reported as blocked, and settles at its next delivery. Blocked orders enlarged the next batch only if another instance was polling, so the only one repeated at most 16 per batch.

**Fix.** They also do so after a batch of at least 500 ms. In the tester's script, that backlog then drains.

**First version.** It did so after every batch. That would also multiply the attempts at a provider that refuses at once, which `blockedOrdersAreRetriedSlowlyAndThenDrainAtFullSpeed` limits.

**Cost.** One instance of a slow database retries blocked orders as often as two do. Without new load, the first executions of an old backlog still start at 16 per batch.

**Test.** `PhaseTwoTest.onlyInstanceDrainsABacklogOfSlowCallbacksUnderLoad`.
