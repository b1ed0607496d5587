# Testing fewer waits, late header verification and service admission

## Finds

| Find | Cause | State |
|---|---|---|
| A call with a forged header got 403, but its `NOT_SUPPORTED` method had committed a row | Work that leaves the transaction sends no signed request | Fixed: leaving it, and each write or event under a suspension, verifies first. `HeaderVerificationTest#independentWriteNeedsVerifiedHeader` |
| A request got 503 and `Retry-After` after it had committed a local write, or a global transaction in a task | Only global transactions on the request's thread were counted | Fixed: `IndependentWork` records both, and such a request is not refused by its service. `OverloadTest#overloadAfterIndependentWorkInvitesNoRetry` |
| Debits of two rows deadlocked every time with a transaction that held the second row and scanned the table. Both could fail | The first debit sent early marks, and only a read of its own branch ended that | Bounded: a victim's statements stop sending early marks. The victim is either side, so several deadlocks per instance remain possible, and any deadlock costs those statements one wait until a restart. `StatementWaitTest#deadlockVictimStopsSendingEarlyMarks` |
| A shrinking backlog causes refusals below the capacity | All threads are busy, and the server's queue is invisible | Open. In the model, a stall of 2 s at 50, 60, 70 and 80% of the capacity gave 0, 0, 97 and 557 refusals with 200 threads, and 0, 535, 1,120 and 1,466 with 1,000 |
| With virtual threads, an overload that follows a stall is never refused | The interval after the stall counts as healthy, so its latency of 3 s becomes the baseline, and so does each later one | Open. The model finished 285 of 400 requests per second for 30 s. A baseline that ignores growing intervals is untried, and may refuse when a provider becomes slow |

`ServiceAdmissionTest` has an expected-to-fail test for each open find.

## Admission on a real service

One Tomcat service with PostgreSQL and three nodes ran open-loop load on 11 shared cores at load averages over 100, once with each kind of thread.
For all 12,819 committed rows and every other response, the status 200 coincided with a row.

| Step | Virtual threads | 200 platform threads |
|---|---|---|
| Cold start at 150/s | No 503 | 640 of 1,855 got 503. Builds shared the cores, so the capacity at that time is unknown |
| All nodes paused for 2 s | No 503 | 352 got 503, within 5 s of the refusals above |
| A provider slows from 10 ms to 1 s, or to a mean of 6 s | No 503 | No 503 |
| Three times the capacity of 100/s | 503 from the fifth second | 503 from the second second |
| Half of the capacity afterwards | No 503 | No 503 |

## Without a find

- 76,500 checks in random nestings of `callBound`, `runLocal`, `bind`, `suspendTransaction`, `wrap` and future callbacks agreed with a model of the scopes. 16,332 of them were refusals.
- An id that is requested before the first write stays the same, and a deferred begin's timeout counts from the method's start.
- A method whose begin is refused throws that refusal even if it catches its statement's failure, and its callbacks get one rollback.
- The private locks of inserts and InnoDB's validated locking read were only reviewed, beside `StatementWaitTest`.
