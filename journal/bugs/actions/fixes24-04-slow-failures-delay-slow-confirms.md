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

**What remained.** With failures of 5 s the delay was still 17 s: their first attempts alone need more than the 64 workers. An order does not name its action, so the queue cannot separate them.

**Second fix.** `ActionSlots` decides when a task has read its record, and so knows the action. An action gets a worker while it has fewer than seven for each free one. Otherwise the task ends, and runs again once it has a slot.
That costs one more query for such a task, and an eighth of the workers for the only busy action of several.

**Tests.** `WorkerQueueTest`, `PhaseTwoWorkersTest.queuedRetriesDoNotDelayAFirstAttempt` and `ActionIsolationTest`. The last replaces an expected failure that blocked in the store's query, where no action is known.
