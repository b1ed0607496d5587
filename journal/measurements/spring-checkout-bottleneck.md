# What limits the Spring checkout

## Problem

One run of `scripts/bench-checkout` at 067bf915 gave Quorate 1,140 checkouts/s, against Seata's 796 and 4,180 without a coordinator. The JIT compilers took 1.9 of the services'
8.7 ms, a third of the cores were idle, the p50 at 320/s was 37 ms, and 16 calls of `/debits` failed with status 500.

## Method

Three deployments of 0bcc57b4, A, B and C, each ran on an otherwise idle 32-core virtual machine, over loopback with fsync, after the benchmark's own warm-up. A temporary patch
added steps of 2 to 8 s, flight recordings, and variants that alternated within one deployment. No audit found a violation. Seata was not measured.

| | No coordinator, beside A | A | B | C |
|---|---|---|---|---|
| Checkouts/s; the concurrency limit | 4,370; 256 | 1,690 to 1,805; 256 | 1,420 to 1,500; 192 | 1,660 to 1,945; 192 |
| Services' CPU there, in ms | 2.3 | 5.5 to 6.3 | 5.9 to 6.3 | 5.2 to 5.9 |
| PostgreSQL's and MySQL's | 1.6 and 1.4 | 2.7 and 3.5 | 2.9 and 3.5 | 2.7 and 3.4 |
| p50 at 320/s, in ms | 6.4 | 24 | 30 | |
| Seconds that the virtual CPUs waited for the host, in about 240 s | | 195 | 314 | 96 |

The rate falls as that steal time rises. So one run cannot show a change of under 30%, and only alternating steps compare.

## The compilers

**There is no deoptimization loop and no class churn.** In A, C2 worked for 79, 102, 6, 4 and 1 s in the first five intervals of 12 s, and the first step after a warm-up had 0.16 to 0.24 ms of JIT time.

**The first refused lock request makes the services compile the request path again.** The warm-up's declined payments fail only in the wallet, and inside Spring MVC. In A, a step at the
limit of 512 was followed by 951 deoptimizations, 542 new classes and 22 s of C2 within 12 s. The most frequent sites were the exception paths of Tomcat's filter chain, and `PoolQueue.updateWaiters`.

| JIT time per checkout, in ms | Before the overload | The next steps |
|---|---|---|
| A, after 3 s at the limit of 512; steps of 8 s | 0.21 | 0.80, 0.31, 0.11 |
| B, after 2 s at the limit of 1,024; steps of 6 s | 0.01 to 0.04 | 0.39, 1.13, 0.10 |

The benchmark measures directly after its highest limit, so this probably explains the 1.9 ms. That run's compilations were not recorded, and I did not reproduce its 1,140/s.

## The status 500

All 157 failures of A were `LOCK_QUEUE_FULL` on stock rows, which is a correct 40001. The hottest product is in 0.95% of the carts, or 17 per second, and its lock lasts for the
rest of a checkout, about 60 ms at the peak. So that row is saturated too.

The example's participants did not handle the exception. `ConflictResponses` now answers 409. Its effect on the recompilation was not measured.

## The rate

**Requests queue for the stock service's 64 connections.** These are means in ms per checkout, from a recording of A at 1,711/s with a p50 of 139 ms:

| | Order | Stock | Wallet |
|---|---|---|---|
| Waiting for a connection | 0.2 | **53.6** | under 0.1 |
| Coordinator waits, with those for locks | 17.5 in two | 36.2 in three | 11.6 in two |
| Database | 5.0 | 9.7 | 2.3 |

A stock branch keeps its connection during three coordinator waits and eight round trips, about 36 ms in all, and 64 / 36 ms is the measured rate. A larger pool was not tried.

**A wait takes 5 ms there, and no thread is saturated.** The busiest sampled loop thread was 46% busy, and the three clients' I/O threads used 0.5 cores together. The floor itself rose from 0.52 to 1.63 ms
beside the load. The kernel's scheduler statistics of C show where more time goes:

| Threads | Cores running | Threads in a run queue | Queueing per time slice, in ms |
|---|---|---|---|
| Request threads | 9.4 | 24.9 | 0.28 |
| The nodes' loops | 0.9 | 1.6 | 0.31 |
| The clients' I/O threads | 0.5 | 1.1 | 0.15 |
| The nodes' log threads | 0.3 | 1.0 | 0.13 |

Every thread on a wait's path queues for longer than it runs, although 7 cores are idle on average. My guess is that batched replies wake the request threads in bursts; that was not verified.

**Roofline.** C used 25 cores at 1,937/s, or 12.8 ms per checkout. So without any queueing, 32 cores give 2,500/s, and three times Seata's rate is 2,390. The target needs less CPU as well as shorter waits.

## The p50 at 320/s

Means in ms from recordings of A, which raised the p50 from 24 to 30 ms, and from 6.4 to 9.6 without a coordinator.

| | No coordinator | Quorate | Difference |
|---|---|---|---|
| Seven coordinator waits | | 11.3 | 11.3 |
| MySQL | 2.2 | 5.7 | 3.4: three row selections 1.7, the definition lock 0.5, and longer updates and commits |
| PostgreSQL | 2.4 | 5.5 | 3.1, of which the three commits with their undo records take about half |
| Java and HTTP in the two participants | 2.5 | 6.8 | 4.3; without a recording, all three services use 4.1 ms more CPU |

So the time beyond the waits is database work and the wrapper's CPU. It is not queueing: one checkout at a time takes 23 ms too.

A wait took 1.6 ms. The benchmark measures its floor on an idle machine, but the databases sync the same disk: in B the floor was 0.52 ms idle and 1.07 ms beside 320 checkouts/s.
The benchmark also times waits in the 2 s after a recording starts, when the JIT time is 0.8 ms instead of 0.02.

## Options tried

| Option | Result | Verdict |
|---|---|---|
| Batch level 0 instead of up to 44, in B | 1,420, 1,456 and 1,500/s became 1,874, 1,713 and 1,526. With four loop threads, 1,621, 1,550 and 1,639 became 1,846, 1,784 and 1,806 | Led to the next row |
| The level starts at 6,000 requests/s instead of 2,000, in C | 1,659, 1,945, 1,902 and 1,939/s against 1,924, 1,890, 1,894 and 1,995 | **The gain did not repeat** on the quieter host. Not adopted |
| The same for `checkout.toml --participants memory` at 3,000/s, two runs each | The p50 fell from 15.4 and 16.3 to 6.9 and 7.1 ms. Total CPU rose from 1,670 and 1,840 to 2,250 and 2,150 µs | Half the latency for 1.3 cores. Worth deciding with SQLite participants |
| Four loop threads at all times, in B | 3 to 14% more at the peak in five of six pairs, and nothing at 320/s | Not adopted; not repeated on a quieter host |
| `StatementCache` for MySQL and PostgreSQL, in B | The services' CPU fell by 0.22, 0.33 and 0.03 ms, and the p50 by 1.1 ms | Not adopted: its statements bypass the pool's error handling, and changes of the current database were not tested |

## What to try next

1. Shorten the stock branch. Its three waits and three row selections set the rate, and take a quarter of the p50. [Provisional results](../decisions/jdbc/provisional-results.md) would show the bound of that gain; they were not measured here.
2. Reduce MySQL's CPU, which is 2.5 times the bare figure at the peak. `prepareStatement` is also 29% of the Java samples of the stock service's request threads.
3. Remove thread hand-offs from a wait, first by sending from the caller's thread.
4. In the benchmark, measure the floor beside the load, and report a step whose JIT time is high. Both change the figures and not the product.

Half of Seata's p50 is 22 ms in the first run, whose bare checkout took 8.4. That leaves 13.6 ms, and the seven waits alone took 11 to 15.

## Three runs of a3bfd28b

`docs/reference/performance.md` has the medians. Over Seata in the same run, the rate was 3.10, 2.47 and 2.48, the p50 0.71, 0.77 and 0.63, and the p99 0.71, 0.68 and 0.57. Seata was unusually slow in the first.
Runs of 5c106b41 alternated with them, but without the part `rate` and its long warm-up. Their counts compare (44.4 round trips, 16 waits), and their p50 of 126 to 262 ms does not.
Its earlier, fully warmed medians were 1,000/s, a p50 of 96 ms, and 9.34, 8.57 and 4.74 ms of CPU in the services, PostgreSQL and MySQL. Release 0.2 had 2,270/s and 34 ms.

## After the changes to the stock branch

[Preparing on the server](../decisions/jdbc/server-prepared-writes.md) and [overlapping the lock request](../decisions/jdbc/overlapped-lock-request.md) shortened the stock branch by 28% at a low rate, and by 15% at the peak.
Two single runs on 32 cores followed, over loopback with fsync and without Seata. **The host disturbed both, so they show neither a gain nor a loss of rate or latency.** No audit found a violation.

| No coordinator; Quorate; ratio | First run | Second run |
|---|---|---|
| Seconds that the virtual CPUs waited for the host, in about 260 s | 2,984 | 682 |
| Highest rate (/s) | 1,490; 615; 0.41 | 4,080; 1,150; 0.28 |
| p50 at 320/s (ms) | 13.9; 49.5 | 9.3; 34.4 |
| MySQL's CPU (ms) | 2.22; 3.25; 1.46 | 2.12; 3.62; 1.71 |
| PostgreSQL's CPU (ms) | 2.03; 3.25; 1.61 | 1.92; 3.48; 1.81 |
| The same with the large catalog | | 1.69; 3.39; 2.00 |
| The services' CPU at the peak (ms) | 3.81; 8.56; 2.25 | 2.39; 7.17; 3.00 |
| With 20 page reads (/s) | 547; 493; 0.90 | 1,430; 586; 0.41 |
| Coordinator waits that blocked | 6.91 | 6.45 |

There are still seven requests. One whose reply arrives during its update does not block.

In the second sandbox, once the host was quiet, `scripts/bench-jdbc --workloads New-Order --repeats 25` gave these medians, with the worst ratio in parentheses. They still include compilation.

| Bare; wrapped (ms); ratio | PostgreSQL | MySQL |
|---|---|---|
| Default | 5.2; 26.2; 5.16 (6.53) | 14.8; 41.9; 2.87 (3.37) |
| Provisional results | 5.9; 20.1; 3.61 (4.25) | 14.9; 32.1; 2.17 (2.73) |

**What remains.**

| Cost | Finding |
|---|---|
| The services' CPU | The profile is flat. Stack walks take 9.7%, the clients' I/O threads 4.8%, and no other method of the wrapper 1% by itself. Caching digests, reflective lookups and statement text, and skipping the analysis of unchanged foreign keys, address about 2.5% of it; their gain was not measured. An anchor at a participant's method would save about 0.6% |
| PostgreSQL | In the server's log, per checkout: three undo inserts 0.38 ms, two image queries 0.18, the record lock 0.15, three namespace checks 0.11, three idle timeouts 0.05, and phase two 0.04. Merging the last two checks would save under 2%, and was not built |
| Page reads | A query keeps its connection during its check, so reads and branches share the stock service's 64. HikariCP's hand-off to waiters appears in the profile, which suggests that the pool is the limit. Releasing the connection first needs a copy of each result, and was not built |
| New-Order on PostgreSQL | Each of its 11 locking reads waits for a grant before its query |

The medians of those three runs were 1,750/s against 707 for Seata and 4,610 without a coordinator, with a p50 of 31 ms. The manual now has the next series.

## Three runs of 9fd88d1e

`scripts/bench-checkout --repeats 1 --modes none,quorate,seata --parts rate,cpu,counts --seed SEED`, seeds 92711, 92712, 92713. PostgreSQL and MySQL with fsync.
Steal / wall: 2,140 / 419, 143 / 383 and 70 / 280 s. Cells list runs 1; 2; 3, with **the median in bold**.

| | No coordinator | Quorate | Seata 2.0.0, AT |
|---|---|---|---|
| Highest rate (/s) | 3,640; **4,310**; 4,570 | 1,130; **2,040**; 2,230 | 674; **579**; 516 |
| That rate over Seata's | | 1.68; **3.52**; 4.33 | |
| p99 at that rate (ms) | 162; **139**; 58.8 | 620; 115; **118** | 234; 806; **286** |
| CPU of the services at that rate (ms) | 2.47; **2.24**; 2.07 | 7.34; **5.10**; 4.72 | 10.1; **11.9**; 12.0 |
| CPU of the databases at that rate (ms) | 3.25; 2.97; **2.99** | 6.63; **5.63**; 5.45 | 8.97; **9.31**; 9.58 |
| CPU of the coordinators at that rate (ms) | 0 | 1.23; **0.733**; 0.731 | **11.9**; 14.4; 11.8 |
| PostgreSQL CPU, with phase two (ms) | 2.12; **1.70**; 1.63 | 3.58; **3.01**; 2.53 | 4.89; 5.38; **5.12** |
| MySQL CPU (ms) | 2.34; **1.96**; 1.88 | 3.69; **2.90**; 2.59 | 4.51; 5.22; **4.76** |
| Database round trips in phase one | 21.5; **21.5**; 21.5 | 20.6; **20.5**; 20.4 | 47.3; 49.0; **48.1** |
| Blocking waits for the coordinator | 0 | 6.38; 6.30; **6.34** | 12.1; 14.2; **12.9** |
| p50 of one wait (ms) | | 1.57; **1.33**; 1.09 | 3.06; **3.13**; 3.68 |
| Its floor (ms) | | 0.659; **0.578**; 0.452 | 0.519; 0.680; **0.593** |
| p50 (ms) | 11.0; **8.58**; 7.66 | 37.4; **23.7**; 19.8 | 44.1; **45.7**; 46.9 |
| p99 (ms) | 17.3; **12.9**; 11.2 | 60.1; **32.6**; 27.7 | 134; **71.7**; 67.1 |
| Rolled back / committed | 0 | 353/51,470; 643/92,172; 693/93,708 | 2,321/37,169; 4,376/44,676; 3,411/49,297 |

| Last line | Runs 1; 2; 3 |
|---|---|
| `postgresql_cpu_ratio` | **1.69**; 1.77; 1.55 |
| `mysql_cpu_ratio` | 1.58; **1.48**; 1.38 |
| `round_trip_ratio` | 0.955; **0.954**; 0.948 |
| `rate_ratio` | 0.312; **0.474**; 0.488 |
| `p50_over_seata` | 0.848; **0.519**; 0.422 |
| `p99_over_seata` | **0.449**; 0.455; 0.413 |
| `service_cpu_ratio` | 2.97; **2.28**; 2.28 |
| `violation_count`, `seata_violation_count`, unknown outcomes | 0 in every run |

Seata was slower than in the previous series, which raises the ratio: 2,040 over 707 is 2.9. These runs did not alternate with an earlier commit.

## Three runs after the changes to PostgreSQL's commit

`scripts/bench-checkout --repeats 1 --modes none,quorate --parts rate,cpu,catalog,pgbouncer` ran three times on 32 cores, over loopback with fsync, without Seata and without an earlier commit in between. No audit found a violation.
The commit had [fewer statements](../decisions/jdbc/unprepared-commits.md), [cached stack inspections](../decisions/jdbc/stack-inspection.md) and [the earlier hinted request](../decisions/jdbc/overlapped-lock-request.md).

| No coordinator; Quorate; ratio | Run 1 | Run 2 | Run 3 | Goal |
|---|---|---|---|---|
| Steal / wall (s) | 721 / 284 | 125 / 254 | 45 / 257 | |
| Highest rate (/s) | 4,120; 2,040; 0.495 | 4,810; 2,220; **0.462** | 4,980; 2,200; 0.442 | 0.55 |
| The services' CPU there (ms) | 2.44; 4.82; 1.97 | 2.09; 4.57; **2.19** | 2.06; 4.96; 2.40 | 2.3 |
| Quorate's JIT time in that | 0.13 | 0.08 | 0.44 | |
| PostgreSQL's CPU (ms) | 1.80; 3.49; **1.94** | 1.42; 3.06; 2.16 | 1.63; 2.56; 1.57 | 1.7 |
| With the large catalog | 1.66; 3.41; **2.05** | 1.32; 2.81; 2.12 | 1.64; 2.67; 1.63 | 1.8 |
| 10 s after its DDL | 2.05; 3.49; **1.70** | 1.35; 2.94; 2.17 | 1.68; 2.65; 1.57 | |
| Behind PgBouncer | 2.63; 7.37; 2.80 | 2.17; 5.46; **2.52** | 2.28; 5.41; 2.38 | 2.2 |
| MySQL's CPU (ms) | 1.99; 3.31; **1.67** | 1.60; 2.97; 1.85 | 1.75; 2.71; 1.55 | 1.7 |
| p50 at 320/s (ms) | 8.47; 31.0 | 6.00; **23.8** | 7.09; 20.8 | |

**The medians miss the rate and all three goals for PostgreSQL, and these runs show no gain over the previous series.** The two modes of a run are measured two minutes apart, and the bare cost alone ranged from 1.32 to 2.05 ms.
That is more than the changes gained, at most 6%, in shuffled variants with prepared statements. Within one deployment, the large catalog now changes Quorate's cost by -8 to +4%, where it added 0.45 ms.

Behind PgBouncer, the ratio is above the 2.09 of the shuffled variants. That deployment warms up with only 2,600 to 4,100 checkouts, and at a connection's first use the wrapper makes pgJDBC query the metadata of each returned table, for about 3 ms each. How much that explains was not measured.

| Finding | Consequence |
|---|---|
| Of the services' CPU without the compilers, the wrapper's own code takes 28%, frameworks 27%, drivers 20%, stack walks 11% and the clients' I/O threads 8%. No part of the own code exceeds 1% | Streams, reflection and cache lookups worth about 3% were removed. Their gain was not measured |
| After `VACUUM ANALYZE` or DDL, a session's next two checkouts take 11 ms more than the bare ones, because each plan repeats its checks | Left alone |
| A reload after DDL planned one query for each of over a dozen built-in writers | One query now serves all. The first table's load fell from 133 to 107 ms, in one run each |
| Wrong guess: that a scheduler slice of 0.1 ms (`sched_setattr`) for the nodes' and clients' threads would shorten a wait | In alternating steps on 10 cores: 640/s without, 631 for the nodes, 616 for both. Not adopted |
| At a limit of 256 open checkouts the rate is lower than at 128, while the bare rate still rises | The stock pool or the hottest row is the limit there. Which of them was not determined |

The largest saving that remains is one update for the stock branch's three rows, about 0.3 ms or 3% of a checkout's CPU. It would not reach the goal either.
