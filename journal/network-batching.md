# Batching between machines

## Problem

On separate machines, three coordinators with memory participants took 395 ms per checkout at 20,000/s, with a quarter of their cores
idle. The machines have 8 virtual cores and a user-space tunnel. At 130,000 to 165,000 packets/s, both ways together, its thread is saturated,
and the round trip rises from 3.5 ms to 14 ms and more. A loop that runs a turn for every event reaches that limit at any rate, and
only the queue in the tunnel then makes the batches grow. The settings of `pacing.md` were chosen on loopback, where a packet costs microseconds.

## Options

One run with fixed waits that changed every 8 s; 3 coordinators, 6 load machines, 500 clients, TLS, fsync on. Latencies are p50, p99 in ms.

| Between a loop's turns | Between a connection's frames | 20,000/s | 60,000/s |
|---|---|---|---|
| 0 | By the rate, up to 2 ms | 280, 613 | 495, 1,035 |
| 1 ms | The same | 142, 247 | 301, 579 |
| 2 ms | The same | 149, 218 | 249, 594 |
| 0 | 8 ms | 182, 445 | 243, 456 |
| 1 ms | 4 ms | 148, 257 | 263, 991 (just after the step in load) |
| 1 ms | 8 ms | 141, 268 | 155, 238 |
| 2 ms | 8 ms | 152, 230 | 169, 266 |
| 3 ms | 14 ms | 191, 273 | 198, 292 |

A setting would leave the default wrong on one kind of network. So both waits follow the round trip: a quarter of it and twice it, capped at 1
and 8 ms. On loopback both vanish. The round trip is the kernel's, because one measured by a cold or busy JVM is many times too long, and it is a
minimum or the connect's, because one that includes queueing would feed back.

| Offered/s | Before: commit share, p50 (ms) | After |
|---|---|---|
| 20,000 | 1.000, 395 | 1.000, 156 |
| 40,000 | 0.967, 598 | 1.000, 191 |
| 60,000 | 0.896, 688 | 1.000, 208 |
| 90,000 | 0.834, 831 | 0.999, 257 |
| 120,000 | 0.695, 1,128 | 0.857, 422 |

"After" also has that quarter hour's changes of the heap options. The cost is up to half a round trip per consensus round. It was not measured
on a fast physical network, where it may buy little.

**The shedder had the same blind spot.** Its target of 20 ms above the fastest delay is below this network's ordinary jitter, and it refused a quarter
of the begins at 15,000/s. The target is now ten times the fastest delay, from 40 to 80 ms. Its share also stayed low after the load had
ended, so it refused the lock probes of check 5, which the benchmark reported as 450 violations. It now resets after 300 ms without a begin.

## Memory participants on several machines

| Option | Verdict |
|---|---|
| Branch calls over sockets between load machines | Doubles their packets, and measures the test kit |
| Each machine holds some databases of every service, and its transactions use only those | Chosen. Coordinators see the same resources, clients and requests, and transactions still span groups |

Workloads whose traffic cannot be split evenly are refused.
