# Repair, reconnection, upgrades and growth under load

All processes ran on one machine, on virtual cores that nothing else used unless a row says so; the disk and the host were shared. Each row is a single run.

## Reconnection

Three nodes with mutual TLS and fsyncs of 0.3 ms on a RAM disk, and 1,334 clients with three connections each in one process, all with the C1 compiler only. At 100 transactions per second, all nodes are killed and started at once.
A caller repeats its begin for 10 s, which includes the nodes' start.

| Cores | Code | Nodes listen after | Committed | Callers that gave up | Longest begin |
|---|---|---|---|---|---|
| 14 | Without the queue of handshakes | 2.0 s | 1,194 of 1,194 | 0 | 3.1 s |
| 7 | Without it | 4.2 s | 52 of 1,225 in 12 s | 577 | Over 10 s |
| 7 | With it | 3.5 s | 1,163 of 1,163 | 0 | 8.9 s |
| 4 | Without it | 4.5 s | 0 of 1,634 in 16 s | 1,600 | Over 10 s |
| 4 | With it | 5.2 s | 1,521 of 1,527 | 5 | Over 10 s |

## Repair

`workloads/zone_loss.toml` with participants in memory and lower rates: nine nodes, 18 groups, 1,200 resources and 2,000 instances, on 14 cores in all.
A machine is lost, its replicas are rebuilt after a delay of 10 s, and then another zone loses power. The workload's own 40,000 per second was not measured.

| Offered per second | Share committed | Repaired after | Longest begin | Safety violations |
|---|---|---|---|---|
| 7,000 | 99.97% | 14.8 s | 984 ms | 0 |
| 17,500 | 74%; the cores were saturated before the first fault | 16.9 s | 1,684 ms | 0 |

## Growth

`workloads/growth.toml` with participants in memory and lower rates: from 3 nodes and 3 groups to 9 and 18, a rebalance, and 10 s of random moves, with 120 resources. The target is an outage below 500 ms.

| Cores | Offered per second | Adding took | Rebalance | Share committed | Longest outage | Safety violations |
|---|---|---|---|---|---|---|
| 10, shared | 250, with 9 resources | 8.7 s | 6 moves in 4.5 s | 100% | 397 ms | 0 |
| 14 | 3,000 | 8.6 s | 96 moves in 16.5 s | 100% | 433 ms | 0 |
| 8 | 5,000 | 19.3 s | 97 moves in 36 s | 92.6% | 581 ms | 0 |

Eight cores were saturated, with a median latency of 343 ms. Each failure there was a refused begin, and every transaction that began and asked to commit did so.
These runs precede the limit of two moves a second out of each group, with which 96 moves out of three groups take at least 15.5 s.

## Rolling upgrade

`verification/rolling-upgrade` from release 0.3.0: three nodes and six Spring instances on PostgreSQL. The target is 99.9% committed and no outage over 2 s.

| Cores | Offered per second | Committed | Longest outage |
|---|---|---|---|
| 14 | 100 | 11,824 of 11,824 | 423 ms |
| Shared and busy | 20 | 2,173 of 2,173 | 464 ms |

At 100 per second the slowest request took 2,125 ms, while the instances were replaced. A run on six cores reached its time limit of 150 s before the instances' upgrade.

## On the release's code

These ran on the product code of 3ce3a511, on cores of their own, while a test suite used the same disk. [Another entry](release-0.4-figures.md#faults-and-hot-rows) has the zone loss and the growth at their full rates.

| One of three nodes, at 100 checkouts/s with TLS, on 8 cores | Committed | Longest begin | p99 (ms): healthy, first 5 s, next 25 s |
|---|---|---|---|
| Sends at most 1,800 kbit/s | All 3,110 | 540 ms | 27; 1,394; 20 |
| Loses 20% of its packets | All 3,187 | 169 ms | 27; 682; 20 |

`checkout.toml --participants memory` ran for 610 s at 26,500/s on 10 cores. That is 90% of the 29,500/s that those cores had committed in an earlier overload. **No leader moved**, and there was no safety violation.
The run was close to saturation: 98.5% committed, at a p50 of 130 ms and a p99 of 509 ms, so it missed the file's own expectations.
