# The brief's failures at full size, after the fixes

[The questions and the method](full-size-0.5.md) are those of the main job: 16 machines with 8 cores, SQLite without sync, coordinators with sync and TLS, and a round trip of 3 to 7 ms under load.
The workload files are unchanged, except for [the sale that sells out](full-size-programs/sold_out_sale.toml), which is new. All runs used the same machines, and **none had a safety violation.** The clusters took about 185 core-hours.

## Results

Each row is one run of 5a5b47f4, unless it names another commit. The seeds are 349001 to 349008. The last column is the most that the host took of one machine between the seconds 30 and 100.

| Workload | Result | Missed | Longest begin; outage (ms) | p50, p99 (ms) | Steal |
|---|---|---|---|---|---|
| `flash_sale --reservable` | 4,856 commits/s on one row; at least 0.9996 of each subset commit | p99s | 371; 177 | 224, 557 | 44% |
| `sold_out_sale --reservable` | All 2,000 units are sold, and later buyers are answered with a p99 of 388 ms. Unrelated checkouts commit 0.995 | Nothing | 340; 212 | 191, 505 | 24% |
| `failover_backlog` | 289,000 branches drain in 2.1 s, without a duplicate. All undecided transactions commit | p99s | 279; 189 | 158, 283 | 26% |
| `failover_undecided` | All undecided transactions commit | p99 | 482; 258 | 180, 375 | 19% |
| `database_outage` | 3.62 million branches drain in 132 s under load. A node takes 2.5 GiB, and 0.74 GiB of disk | p99s; **duplicates of 0.17,** for 0.05 | 646; 217 | 195, 467 | 28% |
| The same at 1afc9d9d | 3.64 million branches, with 0.0008 duplicates | p99s; **a drain of 205 s,** for 180 | 711; 398 | 211, 617 | 30% in the drain |
| `overload` | 79,100 commits/s in the step, and 0.9998 commit after it | p99 | 899; 1,329 | 225, 534 after the step | 46% |
| `mixed_faults` | 0.983 commit under 13 faults | **0.89 of the transactions that met a failover commit,** for 0.99 | 1,807; 912 | 228, 998 | 35% |

Every p99 of 50 or 100 ms is missed. On this network, 13 round trips alone take about 65 ms. Release 0.4's backlog grew after the outage, and it left 73 units unsold.

- **The backlog fell from the tenth second after the outage** in both runs. The rollbacks above the scripted rate show that about 0.77 and 0.79 of that database's eligible transactions committed meanwhile.
- **The drain of 205 s** slowed from 30,000 to 6,000 branches per second with 680,000 left, which is that number over 120 s. The repeated deliveries show a change of that database's leader in that second. [A new leader started the target time again](../bugs/coordinator/new-leader-restarts-drain-time.md).
- **The duplicates of 0.17 are not explained with certainty,** because that run's history was deleted. The figure is the worst ratio of any drain, including the one that follows a node's restart and has only the ordinary backlog.
  In the second run, duplicates came in bursts of up to about 2,800, in many databases at once. That is one batch for each database whose leader changes, and such a burst during a short drain would give the first figure.
- **In `mixed_faults`,** the first leader was killed at 25 s. One service machine was still compiling, with 4% of idle time and 21% of steal, and 9,000 to 14,000 transactions per second rolled back before that fault.

## One machine

Commit d5dc5eeb with the seed 349021, on one machine with 32 cores that ran nothing else, over loopback. Each row is one run, and none had a safety violation.

| Workload | Result | Missed | Steal |
|---|---|---|---|
| The sale of 3,000 units to 5,000 buyers per second | All are sold | Nothing | 17% |
| `mixed_faults --scale 0.25` | 0.9995 of the transactions that met a failover commit. The longest begin takes 716 ms | Nothing | 11% |
| `database_outage --scale 0.25` | 3.61 million branches drain in 141 s under load, without a duplicate. About 0.58 of that database's eligible transactions commit meanwhile | p99s of 528 and 171 ms, for 100 and 50 | 4% |

## The collapse of a service machine

Twelve and 24 busy loops competed with two service JVMs for the first 55 s of `checkout.toml`, including the startup. The releases alternated, and the table shows the machine with 24.

| Code | Longest collection (s) | Largest heap (GiB) | The commits reach the offered rate after (s) |
|---|---|---|---|
| 5a5b47f4 | 0.7 | 3.1, the initial size | 25 |
| 0.4 | 3.8 | 3.5 | 35 |
| 5a5b47f4 | 3.1 | 3.7 | 35 |
| 0.4 | 5.4 | 5.5 | 40 |

**Release 0.4 shows the same loop, so the speed work is not needed for it.** A starved service retains 300 to 800 MiB more at each collection, probably the calls that it has accepted.
The collections use kernel time only from the moment at which the heap outgrows the part that was touched at the start: up to 2.4 s in one pause. All four runs recovered once the loops had ended, so the minutes of the earlier runs were not reproduced.
The benchmark's service still accepts any number of calls, because a limit would make the workload easier.
