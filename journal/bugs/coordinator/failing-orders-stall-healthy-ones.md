# Failing confirms stall healthy ones after a change of leader

**Found by** a model, testing release 0.4.

**Symptom.** With 2,000 confirms that waited for an operator, no healthy confirm ran for 90 s after the leader was killed.

**Cause.** The new leader delivered the inherited orders first. Each batch was entirely blocked, so it backed off to one batch of 16 per second.

**Fix.** A full batch of first attempts causes no backoff, and quick failures let the window grow. While first attempts fail, every other order of a batch is the latest arrival.
Retries keep an eighth of a batch in turn, since a backlog of new orders starved them. The longest delay in the same scenario was 122 ms.

**Cost.** Each failing order gets its first attempt at the speed of a drain.

**Test.** `BacklogAdmissionTest.healthyOrdersPassFailingOnesThatANewLeaderHasInherited` and `blockedOrderIsRetriedWithinABacklogOfNewOnes`.
