# A deadlock behind over 16 holders was not found

**Found by** a model that tested the real system (core2/06).

**Symptom.** With 200 other reservers of a row, a cycle of two ended only by timeout.

**Cause.** Every probe went to the same first 16 holders.

**Fix.** After 50 ms of waiting, `FanOutQueue` sends the probe to the other holders, at 5,000 per second and leader. Testing only whether the probe's origin is a holder would miss a cycle with two such rows.

**Test.** `DeadlockProbeTest.cycleBehindManyReserversOfEachRowHasOneVictim`.
