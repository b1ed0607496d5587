# Confirms that fail slowly delay another action's slow confirms

**Found by** a model, testing 3f47f5a1 on the real system (fixes24/04).

**Symptom.** An action with confirms of 1 s waits 7 s beside one whose confirms fail slowly. At c552c87f it waited 2 to 3 s.

**Cause.** Late successes enlarge the next batch, and retries of the failing orders take a part of that space. They queued for the workers ahead of new orders.

**Fix.** `WorkerQueue` starts first attempts before retries, which keep one worker.

| Single runs; failures take 3 s | Longest delay (s) |
|---|---|
| Before | 7.5 |
| Retries keep half of the workers; not kept | 9.5 |
| **Retries keep one worker** | 3.8 |

**Cost.** Retries are slow while first attempts saturate the workers. An instance remembers up to 65,536 failed transactions.

**What remains.** With failures of 5 s the delay is still 17 s: their first attempts alone need more than the 64 workers. An order does not name its action, so the queue cannot separate them.

**Tests.** `WorkerQueueTest` and `PhaseTwoWorkersTest.queuedRetriesDoNotDelayAFirstAttempt`; `firstAttemptsThatFailSlowlyDoNotDelayAnotherOrder` is expected to fail.
