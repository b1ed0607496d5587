# Headline measurements

## Method

An idle 32-core virtual machine (AMD EPYC), a new one for each series; loopback, three replicas, fsync on, default settings.
Every run starts new processes. Every run is listed, and all had zero safety violations. Rates are per second, latencies
are in ms, and CPU is in µs per checkout: that of the three coordinators, and that of all processes. "Steal" is the
`/proc/stat` steal time of the whole run in seconds; a run has 32 CPU seconds for each second.

About 3% of the checkouts request a rollback, so the settled rate is at most 97% of the offered rate. The commit share
was 1.0 in every Quorate run unless stated.

| Series | Commit | Order of runs |
|---|---|---|
| 1 | 74568c0 | Seata and `memory` alternately |
| 2 | e39392f | `baseline` and SQLite alternately |
| 3 | 9c7db81 | 500/s, cold 150,000/s, cold SQLite, 500/s, `memory` search, full sync, 500/s, the other shape |
| 4 | 42316d6 | `memory` search, Seata without batching, `memory` search, 15 groups |

The client's pacing changed between series 1 and 2 (3e0a729, fa65738), so series 1 does not describe the final code.

## Coordinator tier

```sh
bin/quorate bench workloads/checkout.toml --participants memory --saturate
```

| Series | Seed | Offered | Settled | p50 | p99 | Coordinator CPU | Total CPU | Steal | Highest 4 s step that passed | Failed 20 s confirmations: rate (p99) |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 114,840 | 111,390 | 24.4 | 48.6 | 112 | 209 | 10 | 114,900 | |
| 1 | 1 | 128,190 | 124,340 | 23.8 | 48.5 | 100 | 186 | 1 | 133,700 | 133,700 (76) |
| 1 | 7 | 114,500 | 111,060 | 20.9 | 39.0 | 112 | 207 | 1 | 172,200 | 172,200 (161), 165,300 (56), 152,400 (74), 134,800 (54) |
| 3 | 1 | 133,710 | 129,700 | 24.5 | 49.2 | 97 | 157 | 1 | 133,700 | |
| 4 | 1 | 88,586 | 85,928 | 23.6 | 45.2 | 145 | 243 | 82 | 88,600 | |
| 4 | 7 | 127,920 | 124,050 | 24.9 | 47.6 | 102 | 165 | 2 | 128,000 | |

## Seata

```sh
scripts/bench-seata workloads/checkout.toml --saturate --duration 30 --concurrency 1024
```

| Series | Seed | Commits | Phase two | p50 | p99 | Coordinator CPU | Total CPU | Steal |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 3,947 | 2,147 | 230 | 452 | 4,951 | 6,102 | 87 |
| 1 | 1 | 4,162 | 2,182 | 222 | 452 | 4,772 | 5,887 | 3 |
| 1 | 7 | 3,946 | 2,289 | 243 | 358 | 5,132 | 6,263 | 1 |
| 4, `--batching false` | 1 | 4,981 | 2,777 | 182 | 377 | 3,322 | 4,372 | 27 |

Seata is offered 60,000/s and has no latency limit. Its phase two fell behind in every run. It was faster without
batching, so the ratio uses that one run. Other limits on open transactions were not tried without batching.

## End to end

```sh
bin/quorate bench workloads/checkout.toml --saturate
```

| Series | Seed | Offered | Settled | p50 | p99 | Coordinator CPU | Total CPU | Steal | Highest 4 s step that passed | Failed 20 s confirmations: rate (p99) |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 | 1 | 10,673 | 10,352 | 9.1 | 27.9 | 916 | 1,780 | 8 | 16,000 | 16,000 (60), 15,400 (106), 14,200 (100), 12,500 (54) |
| 2 | 1 | 14,684 | 14,251 | 11.8 | 47.2 | 665 | 1,417 | 5 | 14,700 | |
| 2 | 7 | 12,070 | 11,716 | 10.4 | 43.8 | 810 | 1,656 | 23 | 15,400 | 15,400 (82), 14,800 (54), 13,600 (53) |

In the third run the first warm-up, at 4,000/s from cold, was aborted.

## The baseline

The search of the [`baseline` commit](baseline.md) is misled by cold JVMs, so it ran at fixed rates: `--rate N --duration 50`
with SQLite and `--duration 40` with `memory`, of which half is warm-up. The rate rose after a pass and fell after a
failure. The third run of each kind had `--seed 7`. All belong to series 2.

| Participants | Offered | Settled | p50 | p99 | Coordinator CPU | Total CPU | Steal | Result |
|---|---|---|---|---|---|---|---|---|
| `sqlite` | 6,002 | 5,820 | 20.3 | 53.0 | 1,391 | 3,222 | 144 | Failed on p99 |
| `sqlite` | 3,744 | 3,634 | 10.5 | 31.2 | 2,414 | 4,384 | 1 | Passed |
| `sqlite` | 4,735 | 4,597 | 10.7 | 30.9 | 2,015 | 3,819 | 1 | Passed |
| `memory` | 24,988 | 24,235 | 11.1 | 25.7 | 514 | 852 | 6 | Passed |
| `memory` | 49,967 | 48,459 | 19.2 | 63.3 | 257 | 478 | 2 | Failed on p99 |
| `memory` | 35,490 | 34,418 | 12.7 | 28.1 | 361 | 631 | 2 | Passed |

With `memory` the limit is between 35,500 and 50,000/s. With SQLite it is at least 4,700/s; the only failure missed by 3 ms
under the highest steal time of all runs, so it is no upper bound.

## Other runs

The last row belongs to series 4, and the others to series 3. A run without `--saturate` starts from cold JVMs, and its figures omit the warm-up (30 of 90 s, or 15 of 30 s).

| Options | Offered | Settled | p50 | p99 | Coordinator CPU | Total CPU | Steal | Result |
|---|---|---|---|---|---|---|---|---|
| `--participants memory --rate 500 --duration 30` | 499 | 485 | 5.74 | 10.7 | 12,514 | 13,540 | 2 | Passed |
| The same | 499 | 485 | 5.34 | 9.6 | 12,409 | 13,411 | 0 | Passed |
| The same, `--seed 7` | 503 | 486 | 5.90 | 11.5 | 12,630 | 13,737 | 0 | Passed |
| `--participants memory --rate 150000` | 149,950 | 145,450 | 32.4 | 70.3 | 86 | 145 | 12 | Failed on p99; commit share 0.99998 |
| `--rate 20000` | 20,012 | 19,415 | 19.4 | 186 | 478 | 1,131 | 48 | Failed on p99 |
| `--saturate --database-sync full` | 2,724 | 2,644 | 21.8 | 43.8 | 2,730 | 4,979 | 2 | Passed; at 4,000/s the backlog grew |
| Other shape, `--participants memory --saturate` | 81,920 | 79,468 | 19.4 | 38.7 | 158 | 257 | 12 | Passed; 85,400/s failed with a p99 of 61 |
| `--participants memory --saturate --groups 15` | 113,200 | 109,800 | 21.8 | 43.7 | 140 | 216 | 1 | Passed; 128,000 and 122,900/s failed with a p99 of 64 and 62 |

The other shape is `checkout.toml` with uniform keys and two transactions of equal weight: order and stock; and order,
stock, coupon, wallet and two shipments. Each branch writes 1 to 5 rows, so a transaction has 12 rows on average, against 4.5.

## Results of series 1 to 4

The coordinator rows use series 3 and 4.

| Measurement | Required | Median | Worst | Met |
|---|---|---|---|---|
| Coordinator tier, offered rate | 150,000 | 127,920 | 88,586 | No |
| Coordinator CPU per checkout at that rate | 80 | 102 | 145 | No |
| Settled rate over Seata's best run | 40 | 25 | 17 | No |
| p50 at 500/s | 6 | 5.74 | 5.90 | Yes |
| End to end, offered rate | 20,000 | 12,070 | 10,673 | No |

In series 1, the only one with three alternating pairs, the ratio of the medians to Seata with batching is 28. The gain over the
baseline is between 2.6 and 3.6 with `memory`, and at most 2.5 with SQLite, where the baseline's limit was not bracketed.

- **The p99 bound sets both rates, not throughput.** From cold, 150,000/s with `memory` and 20,000/s with SQLite were sustained
  for the 60 measured seconds, at a p99 of 70 and 186 ms. Every failed confirmation failed on p99. The cause of the tail was not profiled.
- **The search is noisy.** Near the limit p99 is not monotonic in the rate, and each failed confirmation lowers the rate by a
  growing step. One search fell from 172,200 to 114,500/s that way. The worst `memory` search had the most steal time, but the
  SQLite searches failed with little.
- **CPU per checkout is close to the inverse of the rate.** The coordinators used about 13 cores in every `memory` search with 12 groups,
  and 6.2 cores at 500/s. At low rates the figure therefore measures event loops that do not sleep, not work per checkout.
- 15 groups used more CPU than 12 and reached no higher rate, in one run.

## Series 5: f3ce36f, after the changes in `journal/measurements/latency-tail.md`

Each round ran the baseline, Seata with `--batching false`, and then the three Quorate measurements. Every run had zero violations.

| Round, seed | `memory`: offered (p99, CPU) | Its failed confirmations | SQLite: offered (p99, steal) | Its failed confirmations | p50 at 500/s | Seata's commits |
|---|---|---|---|---|---|---|
| 1, 1 | 162,430 (46.6, 79.2) | | 27,491 (44.6, 5) | 35,130 (54), 33,725 (58), 31,081 (54) | 5.91 | 4,882 |
| 2, 1 | 166,310 (49.0, 77.1) | 173,345 (53) | 33,451 (49.6, 2) | | 5.29 | 5,150 |
| 3, 11 | 160,240 (44.0, 80.1) | 181,019 (51), 173,779 (52) | 20,039 (27.5, 83) | 22,627 (83), 21,722 (69) | 5.76 | 5,069 |

| Round | Baseline with `memory`: offered (p99, steal) | With SQLite |
|---|---|---|
| 1 | 50,000 (79, 20) | 8,000 (45, 4) |
| 2 | 42,000 (53, 74) | 6,000 (56, 111) |
| 3 | 60,000 (40, 1) | 10,000 (62, 2) |

The baseline is faster than series 2 suggested. Forty times Seata would take 209,000/s, which runs at a p99 of about 60 ms or more: the
500 connections' packets are the limit, and the load process uses a third of the machine.
