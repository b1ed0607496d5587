# A timed-out stage committed beside a fallback that writes

**Found** by a model, testing the real system. It showed in 9 of 150 orders, and in all if the stage took 20 ms.

**Cause.** The fallback waited for the coordinator's reply. If that arrived during the stage, the probe took it for the delivery of the result.

**Fix.** **Partial.** `FutureWaits` marks all of its waits, and the probe ignores them.
The write still commits if the caller then waits for another task that was running at the timeout and has a stage. That leaves the same traces as polling `allOf`, because a sampled wait does not show its future.

**Test.** `LostResultTest.waitOfTheClientDeliversNoResult`. `waitForAnotherStageAfterTimeoutDeliversNoResult` is expected to fail.

**Cost.** One thread-local lookup for each untimed wait of the client.
