# Overload, hot rows and faults before release 0.4

Every run of these workloads while they were being fixed, with the misses. The files are unchanged, and each run has a new seed. All are single runs on virtual AMD EPYC cores, with three replicas,
fsync and loopback. The host was shared, and none had a safety violation. The builds are from one hour in which batching and the coordinators' CPU changed too, so two rows do not measure one change.

A run with 14 or 16 cores has a scale of 0.4 or 0.5, which is about its share of 32 cores.

## Overload, with `memory` participants

| Workload, groups | Build, cores, scale | Commits/s in the step | Required expectations that it misses |
|---|---|---|---|
| `overload`, 192 | 4bc4b5a7, 14, 0.4 | 21,200 | A share of 0.97 in the cold start, for 0.99; a p99 of 275 ms after the step, for 100 |
| `overload`, 192 | 5f3b5f08, 14, 0.4 | 31,600 | A p99 of 286 ms after the step |
| Fifty branches, 12 | 4bc4b5a7, 14, 0.4 | 2,197 | That rate, for 3,200 |
| Fifty branches, 12 | ff820713, 14, 0.4 | 2,647 | That rate; 494/s after the step, for 520 |
| Fifty branches, 12 | 5f3b5f08, 14, 0.4 | 3,221 | None |
| Fifty branches, 96 | 5f3b5f08, 14, 0.4 | 1,924 | That rate |
| Fifty branches, 192 | 4bc4b5a7, 14, 0.4 | 1,264 | That rate; 488/s after the step |

The runs with fifty branches found [windows that diverged](../decisions/runtime/admission-per-loop.md#windows-that-diverged). The builds ff820713 and 5f3b5f08 also printed a trace of their windows, and the second ran before a rebase.

Since that fix, no run collapses or times out its admitted transactions. What remains is the cost of a group: a transaction with fifty branches takes 2.5 ms of the coordinators' CPU with 12 groups, and 3.8 ms with 96.
With 192 groups, `overload` committed 25,000, 23,100, 38,000 and 37,800 per second in the four quarters of its step. The mean is 83% of the best quarter, and the worst is 61%. Its windows were alike and full throughout.

## Faults and contention, with `memory` participants

| Workload | Build, cores, scale | Result | Required expectations that it misses |
|---|---|---|---|
| `mixed_faults` | 0d40ab26, 16, 0.5 | Longest begin 767 ms, longest outage 956 ms, and 0.9992 of the undecided transactions commit | None |
| `failover_undecided` | 0d40ab26, 16, 0.5 | Longest begin 903 ms, and all eligible ones of 338,000 undecided transactions commit | A p99 of 452 ms, for 50 |
| `failover_undecided` | ff820713, 14, 0.4 | The load ended, but a time limit stopped the checks | Unknown; it would miss the p99 |
| `deadlock_and_timeout_storm` | 0d40ab26, 16, 0.5 | Every unrelated checkout commits, and each lock order 423/s in the storm | Shares of 0.78 and 0.79 for the two orders, for 0.8; an unrelated p99 of 102 ms, for 75 |
| `deadlock_and_timeout_storm` | 2227cc82, 16, 0.5 | Every unrelated checkout commits, and each lock order 240/s in the storm | Shares of 0.44; their p99s of 570 and 580 ms, for 500; an unrelated p99 of 111 ms |
| `flash_sale --reservable` | 2227cc82, 16, 0.5 | Every eligible sale commits: 4,854/s at a p99 of 81 ms | Unrelated p99s of 101 ms before the sale and 83 ms in it, for 50 |
| `flash_sale --reservable` | 10 cores at a load average of 70, 0.025 | Every eligible sale commits: 4,839/s at a p99 of 96 ms | Unrelated p99s of 55 and 94 ms, for 50 |

The host withheld 3.2 of 32 cores on average during the second storm, and 0.2 during the first. The share of contended transactions follows the time for which they hold their rows, so that may explain its fall.

A later comparison alternated three builds on 14 cores that other processes also used, with the first two phases cut to 16 and 10 s. In every build, the share falls as the median begin takes longer.
No regression shows, but the noise exceeds a difference of 0.1.

| Build | Scale 0.4: share of `stock_first` (p50 of a begin, ms) | Scale 0.04 |
|---|---|---|
| 0d40ab26 | 0.30 (11.1), 0.25 (11.6) | 0.89 (1.4) |
| e7a8f8bd | 0.25 (12.8), 0.27 (9.2) | 0.80 (1.9), 0.87 (1.4) |
| e7a8f8bd, whose queues ignore the transaction's timeout | 0.36 (6.0), 0.19 (14.2) | 0.93 (1.0) |

The history of the second `failover_undecided` shows where its tail is. The p99 of a second is about 100 ms before the fault, with young collections of 25 to 130 ms. It is 0.9 s at the kill, 0.5 s while the node replays its log,
and 1.3 to 1.6 s for two seconds when three groups return to the cold node within 1.1 s. Those two seconds alone are over 1% of the run. Returning the groups one by one was not tried.

## `marketplace.toml --reservable`

| Participants | Build, cores, scale | Commit share of all, of refunds | p50, p99 (ms) | CPU per checkout |
|---|---|---|---|---|
| `memory` | dc917d67, 14, 1 | 0.998, 0.998 | 269, 648 | 263 µs |
| SQLite, `--audit` | dc917d67, 14, 0.1 | 0.996, 0.994 | 92, 702 | 2.0 ms |
| SQLite, `--audit` | 2227cc82, 32, 0.25 | 1, 1 | 31, 64 | 1.9 ms |
| MariaDB, `--audit` | 25f2a2e8, 14, 0.025 | 1, 1 | 51, 206 | 9.9 ms |
| PostgreSQL, `--audit` | dc917d67, 14, 0.025 | 0.996, 0.993 | 97, 818 | 11.2 ms |

The run on 32 cores passes. The others meet the commit shares, and miss the p99 of 100 ms. The `memory`, MariaDB and PostgreSQL runs used 70 to 80% of their processors, and the four service loops of the first SQLite run were 90% busy.
Thread dumps showed no wait for an amount or a row. They did show that each debit borrowed two connections, which [has ended](../decisions/hot-rows/combined-debits.md#debits-that-meet-no-other).

## A sold-out row

[escrow.md](../decisions/hot-rows/escrow.md#a-sold-out-row-with-refunds) has the runs of `hot_row_sold_out.toml` with `memory`, which then had half of its present length. That version missed on PostgreSQL, on ten busy cores:
0.69 of the refunds committed, and 143 sales per second, and the log reports an overloaded pool.

## The Spring example

`scripts/bench-checkout --repeats 1 --modes quorate --parts overload` at 5f3b5f08 on 14 cores committed 760/s at its capacity and 703/s at four times that, which is 92.5%. It answered 75,598 requests with 503, and none had an unknown outcome.
The p50 of the step was 255 ms, and its p99 4.9 s.

## Not run

`overload` with 12 and 96 groups; any fault workload with SQLite, or with `memory` at full scale; and `flash_sale` without `--reservable`.

## The full backlog

`database_outage.toml --scale 0.25` ran once at c19e317d, with SQLite on 32 idle cores, and had no safety violation. Its 3.6 million branches drained in 192 s, for 180. The p99 was 157 ms during the recovery, for 100, and 56 ms for unrelated checkouts, for 50.
The drain was uneven: about 6,000 branches/s for 145 s, and then about 50,000/s. I did not check why; the undos, which go first, are the likely slow part.

## Hot rows, with the shorter hold time

Single runs, with three replicas, fsync and loopback. None had a safety violation. The builds contain [the shorter hold time](../decisions/hot-rows/exclusive-hold-time.md), except those marked b5020423.

| Workload | Cores; cores that the host took | p50, p99 (ms) | Required expectations that it misses |
|---|---|---|---|
| `deadlock_and_timeout_storm`, `memory` | 32; 0.7 | Unrelated: 16, 49 | None. Both shares are 0.95, and each order commits 577/s in the storm |
| `marketplace --reservable`, `memory` | 32; 0 | 19, 31 | None |
| The same with PostgreSQL, `--audit`, scale 0.025 | 32; 0 | 28, 52 | None |
| The same for 64 s, at b5020423 | 20 of a busy machine | 74, 163 | The p99 of 100 |
| That with MariaDB | 20 of a busy machine | 37, 69 | None |
| `flash_sale --reservable`, SQLite, scale 0.25 | 32; 1.4 | Unrelated: 25, 83 before the sale, and 25, 64 in it | Both p99s of 50; the sale's own was 66 |
| `hot_row`, `hot_row_credits`, `hot_row_mixed`, PostgreSQL | 10 | 20, 55; 22, 58; 34, 127 | None |
| `hot_row_slow_holder`, PostgreSQL, three runs | 10 | 8, 33; 10, 208; 11, 36 | None |
| The same without slow buyers and refunds, after the first and the third | 10 | 9, 55; 10, 48 | None |

The flash sale's lighter phase was the slower one, which points to nodes that ran all their loops on one thread. With an earlier second thread, one run on 32 cores passed, at 19 and 30 ms.
The tail of the second run with slow holders came from seconds in which begins took 90 to 120 ms too, so the shared machine had stalled.

On PostgreSQL, every checkout of the marketplace credits one fee row. The leader of a combined commit holds that row for three round trips and a sync, which is probably why a busy machine triples the latency.
Sending the followers' undo records together with their updates would save one of those round trips, and was not built.
