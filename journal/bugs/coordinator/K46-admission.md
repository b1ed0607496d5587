# Admission refused a healthy cluster, and misses a partial queue

**Found by** models that read the code (K46, K34) and tested the real system (K45). All three are cases of `AdmissionTest`, at 2,000 begins/s in simulated time.

| Case | Before | Change | After |
|---|---|---|---|
| K45: the client pauses for 3 s | One seed of five refused 5,738 of the next 10,000 callers, and 1,072 were late | The pause times the accepted rate counts as a backlog, like an outage | No late begin |
| K46: all work gradually becomes 2.5 s slower, with a timeout of 30 s | About 6,200 of 10,000 callers refused | The tolerance is a tenth of the shortest timeout, and at least 500 ms | None refused |
| K34: 95% of the work meets a queue with half the needed capacity | 100 of 2,000 commit | Attempt: the mean duration instead of the fastest | About 1,960 commit, but 309 to 488 begins are late |

The first attempt at K46 took the timeout from the commit's deadline, which the vote timeout has shortened by then. The fix costs a longer standing queue in a real overload with long timeouts.

**What stays.** Work whose duration grows by *s* seconds per second has the same begins and commits as a queue with 1/(1 + *s*) of the needed capacity. So whatever protects the queue refuses the slow work too, before the timeouts are reached.
The attempt at K34 was dropped: a begin does not name its work, so it also refuses the transactions that avoid the queue, and one slow database would delay all others. That case is expected to fail.
A client without CPU cannot run its own timers, so no bound holds for it.
`gradualSlowdownToHalfTheTimeoutCausesNoRefusal` and `beginsSucceedWithinTwoSecondsInAClientWithLittleCpu` are expected to fail too.

## `run-locally --jpa` on a busy machine

Single runs on six cores that other builds shared, at load averages of 60 to 130. The late begins got `OVERLOADED`, while the recorder saturated the cores and the raw probes of each group stayed within 2 s.

| Code | Transfers/s | Commits | Late begins |
|---|---|---|---|
| bee8636 | 200 | 1,417 | 3,426 |
| c4c1f0dc | 200 | 603; 723 | 2,590; 3,857 |
| c4c1f0dc | 100 | 542 | 341 |
| c4c1f0dc | 50 | 933 | 0 |

So the miss is an overload and not new. The goodput in it has halved, which was not traced.
