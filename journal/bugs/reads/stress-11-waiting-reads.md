# Waiting reads exhausted the heap, and each release visited all of them

**Found by** a model that read the code and tested the real system (stress/11).

**Symptom.** A node with 512 MiB exited with `OutOfMemoryError` under 2,000 waiting checks of 5,000 rows.

**Cause.** Waits for read dependencies were limited by count only. Reading that code also showed that each release of a shared mark visited every dependency on it, a product of holders and waiters.

**Fix.** A wait is charged to the memory budget until it ends or the leader changes, and a resource's waits get at most what stays free. `AwaitedKey` counts holders by grant sequence, so a release visits only the dependencies that it ends.

**Test.** `MemoryBudgetTest.waitingReadsAreBudgetedUntilTheyEndOrTheLeaderChanges`, `AwaitedKeyTest`.
