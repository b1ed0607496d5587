# Admission in a Spring service

Status: current.

## Problem

A shop of three Spring services committed 10 of 20 checkouts offered per second, and 4 of 40. Most requests timed out instead of being refused. The coordinators' windows see event loops and the duration of commits,
and with a timeout of 30 s they tolerate 3 s of queueing. They cannot see the web server's queue at all, because a request there has not begun. The ideal is the service's capacity at any offered rate, and no refusal below it.

## Detection

| Evidence | Verdict |
|---|---|
| A fixed limit on concurrency | No number fits both a checkout of 10 ms and one that waits seconds for a payment |
| Latency above its minimum, as in Vegas | A slow provider, a stall and a cold start raise it too |
| A queue in front of the limit, with CoDel | Its waiters hold the server's threads, so the real queue stays in the server, unseen. A closed loop of callers would be refused although it can never overload |
| **The service keeps falling behind for 5 s: all threads are busy, or open transactions grow while even the fastest is slower** | Chosen. A rise of the throughput restarts the time, which excuses a cold start and the end of a stall |

The first three were rejected by reasoning. The price of the tolerance is that the first 5 s of an overload queue: at four times the capacity, their last requests wait about 4 s.

### A backlog that shrinks

That rule had two faults after a stall of 2 s. With all threads busy it could not see whether the server's queue grew, so it refused requests at 70% of the capacity. With virtual threads it compared
the fastest transaction with that of the last interval without growth. A shared processor finishes transactions in waves, so such an interval soon occurred inside the overload, and nothing was ever refused.

Both were stand-ins for one quantity, the **backlog**: the open transactions and the server's queue, which Tomcat and Jetty expose. `BacklogTrend` counts the intervals in which it has not shrunk by more than
the deviation of the arrivals. It keeps nothing from before the count, so no baseline can drift.

| Option | Verdict |
|---|---|
| The arrivals exceed the best interval's throughput | Rejected by reasoning. At the server's connection limit, or behind a proxy's pool, the visible arrivals equal the throughput |
| A queue of Quorate's own in front of virtual threads | Rejected by reasoning. It needs a fixed limit, which such services have chosen not to have |
| With free threads, each interval must grow by a tenth of its throughput | Noise restarted the count. An overload of 17% stayed undetected for 30 s with 7 of 40 seeds |
| **With free threads, the whole count must grow by a twentieth** | Detected with all seeds |

The table has the seeds, of 40, with any refusal within 30 s of a stall in the model. The load is a share of what the server finishes with a backlog, which is 441/s with 200 threads and 300/s with virtual ones.

| Threads, load | Stall of 2 s | 4 s | 10 s |
|---|---|---|---|
| 200, 34% to 91% | 0 | 0 | 0 |
| 200, 94% | 0 | 1 | 0 |
| 200, 96% | 14 | 9 | 9 |
| 200, 102% | 39 | 40 | 40 |
| Virtual, 50% and 83% | 0 | 0 | 0 |
| Virtual, 117% to 150% | 40 | 40 | 40 |

## The limit

The limit is the throughput times a target latency. That is stable at saturation, but shrinks to nothing if the work takes longer than the target by itself. The figures are from the model of `ServiceAdmissionTest`, with a capacity of 500/s, 1,000 threads and 2,000/s offered.

| Rule for raising the target | Commits/s | The same after the work has become 1 s slower |
|---|---|---|
| The throughput is a fifth below its peak | 336. More concurrency lowered the throughput, which raised the target again | |
| The limit has fallen by a quarter, and the throughput with it | 458 | 16. The throughput lags the limit by a latency, so the limit reached its minimum and stayed |
| The same, or the limit is at its minimum | 436 | 201 |
| **The latency has not fallen either, and an interval lasts three latencies** | 463 | 440 |

## The response

Clients such as Apache's repeat a request that gets 503, even a POST. So only a request's first transaction is refused, and an overload gets 503 only if the request has run no other. Calls that join a transaction are never refused here, because that would waste the branches before them.

## Result

`scripts/bench-checkout --parts overload` on eleven shared cores at load averages near 100, with TLS and fsync on loopback. It is one run, and the services were still being compiled, so the capacity rose during it.
They reached 204/s in a closed loop, and committed 312/s of 816/s offered, with a p50 of 2.1 s over the whole step. The service refused 15,646 requests and the coordinators about 650. None had an unknown outcome.

With the rule on the backlog, one run on 14 cores [kept 92.5%](../../measurements/fault-workloads-0.4.md#the-spring-example).

## What stays

With virtual threads nothing bounds what starts before the first refusal. In the model that was 12,000 transactions, which took 40 s to finish. Page reads and gRPC calls are not limited.
