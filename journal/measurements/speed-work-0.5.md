# The speed work of release 0.5, on one machine

Every run of the series, with the misses. All ran on 32 virtual AMD EPYC cores that ran nothing else, with three replicas that sync their logs. SQLite does not sync its commits.
The old and the new commit alternated, with unchanged workload files and one new seed for each pair. Steal is the CPU time that the host took during a run. No run was repeated to replace its result, and none had a safety violation.
[full-size-0.5.md](full-size-0.5.md) has the runs on 16 machines.

**These runs had [pacing by the path's queue](../decisions/runtime/path-delay.md#why-it-was-removed), which was removed afterwards.** Only the link was timed again without it.

**Each commit ran its own benchmark code.** Since 156da38d, 267bfd37, 590ac0e6, fa7dd40b, 0ee70559 and b3c595e1 changed only the benchmark: how its SQLite services are scheduled, placed on processors and called.
This series does not separate their gain from the product's. 56d60d96 is release 0.4, and 156da38d adds the bug fixes that preceded the speed work.

## Saturation

`bin/quorate bench workloads/checkout.toml --saturate --duration 10 --seed SEED`, with SQLite, over loopback without TLS.

| Commit | Seed | Settled/s | p50 (ms) | p99 (ms) | Total CPU (µs) | Coordinator CPU (µs) | p50 of a begin; floor (ms) | Steal / wall (s) |
|---|---|---|---|---|---|---|---|---|
| 56d60d96 | 110201 | 16,841 | 24.9 | 41.9 | 1,364 | 422 | 2.39; 0.75 | 41 / 183 |
| 82029cb1 | 110201 | **24,473** | 27.9 | 46.6 | 977 | 325 | 2.84; 0.54 | 3 / 102 |
| 56d60d96 | 110202 | 19,725 | 26.6 | 45.4 | 1,239 | 374 | 2.67; 0.47 | 33 / 206 |
| 82029cb1 | 110202 | 25,684 | 29.2 | 49.9 | 947 | 305 | 2.93; 0.54 | 1 / 159 |
| 56d60d96 | 110203 | **18,312** | 26.4 | 43.7 | 1,304 | 396 | 2.61; 0.52 | 2 / 168 |
| 82029cb1 | 110203 | 24,309 | 26.6 | 42.9 | 979 | 325 | 2.75; 0.47 | 1 / 162 |

The medians, in bold, differ by a factor of 1.34, and the pairs by 1.45, 1.30 and 1.33. **The target of 1.5 is missed.** Steal favours the new commit in the first two pairs.

## A link with a round trip of 1 ms

`scripts/add-round-trip 1000 bin/quorate bench workloads/checkout.toml --participants memory --tls --seed SEED`, at 40,000/s with six link threads. The commit share was 0.9999 in the first run, and 1 in the others.

| Commit | Seed | p50 (ms) | p99 (ms) | p99.9 (ms) | p50 of a begin; an acquire (ms) | Longest begin; outage (ms) | Total; coordinator CPU (µs) | Steal / wall (s) |
|---|---|---|---|---|---|---|---|---|
| 56d60d96 | 110301 | 195 | 595 | 744 | 20.3; 29.3 | 301; 102 | 341; 191 | **871** / 127 |
| eb34452a | 110301 | 42.4 | 96 | 136 | 5.5; 6.1 | 97; 20 | 486; 276 | 1 / 115 |
| 56d60d96 | 110302 | 57.4 | 86 | 101 | 6.8; 10.0 | 34; 18 | 421; 235 | 1 / 115 |
| eb34452a | 110302 | 43.0 | 164 | 286 | 5.7; 6.2 | 120; 92 | 499; 286 | 2 / 115 |
| 56d60d96 | 110303 | 57.2 | 95 | 139 | 6.7; 10.0 | 58; 15 | 420; 235 | 2 / 116 |
| eb34452a | 110303 | 42.7 | 163 | 257 | 5.5; 6.2 | 134; 125 | 496; 283 | 1 / 116 |

Steal distorts the first run, so compare with the other two of 56d60d96. The p50 fell by a quarter, and **misses the target of 42 ms** by 0.7.
**The p99 misses the target of 70 ms, and is worse than that of release 0.4** in both undisturbed pairs. The CPU per checkout rose by 18%.

The tail was not traced. The two worst runs of eb34452a each had an outage of about 100 ms, and one had 6,558 open transactions in its 55th second, instead of about 1,700.
An [earlier pacer](../decisions/runtime/frame-interval.md#result) that sent more packets over this link also lowered the p50 and raised the p99.

## The deadlock storm

`bin/quorate bench workloads/deadlock_and_timeout_storm.toml --scale 0.25 --seed SEED`, with SQLite, over loopback without TLS. Cells with two values list `stock_first`; `wallet_first`. Every run met the workload's required expectations, and its unrelated checkouts had a commit share of 1.

| Commit | Seed | Commit share at 1,000 contended orders/s | Their p99 (ms) | Commits/s at 5,000 contended orders/s | p50, p99 of unrelated checkouts (ms) | Steal / wall (s) |
|---|---|---|---|---|---|---|
| 56d60d96 | 110401 | 0.986; 0.984 | 159; 156 | 588; 592 | 14.7, 27.2 | 4 / 154 |
| 2b458cd3 | 110401 | 0.988; 0.983 | 122; 117 | 683; 680 | 13.1, 23.9 | 3 / 145 |
| 56d60d96 | 110402 | 0.971; 0.974 | 168; 157 | 593; 594 | 14.4, 27.7 | 2 / 145 |
| 2b458cd3 | 110402 | 0.986; 0.987 | 119; 117 | 663; 663 | 12.7, 24.2 | 1 / 145 |
| 56d60d96 | 110403 | 0.972; 0.975 | 141; 158 | 636; 633 | 13.9, 27.3 | 1 / 146 |
| 2b458cd3 | 110403 | 0.973; 0.973 | 159; 137 | 672; 670 | 12.9, 26.5 | 3 / 145 |

**The target of 0.8 is met at this scale, but release 0.4 meets it too,** and the ranges of the share overlap. At 5,000 contended orders/s, 6 to 16% more commit, which is a share of 0.27 to 0.28 instead of 0.24 to 0.26.
These runs do not show whether the share of 0.10 that 0.4 had at full size has changed.

## The Spring checkout

`scripts/bench-checkout --repeats 1 --modes quorate --parts rate,cpu,counts --seed SEED`, over loopback. PostgreSQL and MySQL have fsync on. Cells list the seeds 110101; 110102; 110103, with **the median in bold**.

| | 156da38d | 20b7989e |
|---|---|---|
| Highest rate (/s) | **2,280**; 2,330; 2,240 | **2,260**; 2,320; 2,240 |
| p99 at that rate (ms) | **121**; 97.9; 230 | **102**; 98.7; 109 |
| CPU of the services at that rate (ms) | **4.55**; 4.55; 4.97 | **4.62**; 4.48; 4.66 |
| CPU of the databases at that rate (ms) | **5.37**; 5.23; 5.42 | **5.35**; 5.34; 5.44 |
| CPU of the coordinators at that rate (ms) | **0.680**; 0.661; 0.845 | 0.801; 0.703; **0.786** |
| PostgreSQL CPU, with phase two (ms) | 2.78; **2.70**; 2.61 | **2.80**; 2.61; 2.82 |
| MySQL CPU (ms) | 2.75; **2.69**; 2.69 | **2.76**; 2.61; 2.82 |
| Database round trips in phase one | **20.5**; 20.4; 20.5 | **20.4**; 20.4; 20.5 |
| Blocking waits for the coordinator | 6.37; **6.24**; 6.21 | **6.38**; 6.25; 6.38 |
| p50 of one wait (ms) | 1.08; **1.01**; 0.991 | 1.09; 0.956; **1.02** |
| p50 at 320/s (ms) | 20.7; **20.3**; 19.8 | 21.4; 19.0; **21.2** |
| p99 at 320/s (ms) | 29.1; **28.7**; 27.7 | 30.5; 24.9; **27.3** |
| Steal / wall (s) | 4 / 99; 0 / 90; 1 / 95 | 1 / 90; 0 / 89; 1 / 92 |

The ranges overlap in every row, so the series shows neither a gain nor a loss. The median p50 is 4% higher, and that of the coordinators' CPU 16%. The later Spring fix 032ca9eb was not timed.

**Seata was not run again,** so the ratios over it remain [those of release 0.4](release-0.4-figures.md#the-spring-checkout), 2.96 and 0.53. Quorate's rate and p50 there were 2,260/s and 21.6 ms. The aims of 4 and 0.4 are missed.
