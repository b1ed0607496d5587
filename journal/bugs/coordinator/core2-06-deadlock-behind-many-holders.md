# A deadlock behind over 16 holders was not found

**Found by** a model that tested the real system (core2/06).

**Symptom.** With 200 other reservers of a row, a cycle of two ended only by timeout.

**Cause.** Every probe went to the same first 16 holders.

**Fix.** After 50 ms of waiting, `FanOutQueue` sends the probe to the other holders, at 5,000 per second and leader. Testing only whether the probe's origin is a holder would miss a cycle with two such rows.
At first it was one queue, in which a model's 100 waiting reads delayed another resource's probe by 20 s (fixes4/02). Each resource now has one for locks and one for reads (`waitingReadsDoNotDelayTheProbesOfALock`).

**Test.** `DeadlockProbeTest.cycleBehindManyReserversOfEachRowHasOneVictim`.
