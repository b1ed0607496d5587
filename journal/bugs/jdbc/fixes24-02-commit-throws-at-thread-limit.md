# `commit` threw at a pool's thread limit, although it committed

**Found by** a model, testing the real system (fixes24/02).

**Symptom.** With over 1,000 transactions on the common pool, `commit` threw `RejectedExecutionException`: 385 orders were confirmed, and 386 stored.

**Cause.** `ForkJoinPool.managedBlock` throws once the pool has 256 spare threads. The request has been sent by then.

**Fix.** `FutureWaits` then waits without a spare thread. Every blocking call of the library uses it.

**Test.** `SaturatedPoolWaitTest`.
