# Measuring Seata's peak

## Problem

A ratio against Seata means something only if both systems get the same work and Seata is tuned. Earlier figures
(3,128 to 3,502/s without databases, 716 to 904/s on MariaDB, 16 CPUs) came from a separate program with its own traffic.

## The driver

- It shares the test kit's parser, arrival generator, tables, SQL statements and MariaDB launcher.
- **Peak at any latency.** Seata has no admission control, so a search over offered rates would risk measuring its
  collapse. The driver offers far too much and refuses arrivals past a limit on open transactions; the search is over
  that limit.
- **Two rates.** Seata replies to a commit before phase two. A short run
  can reply faster than it settles. `settled_per_s` gives Seata that credit, and `phase_two_per_s` shows how much it is.
- **Several clients in one process.** The client library is a set of singletons with one connection per role. Separate
  processes could not share the rows in memory, so each client has its own class loader.
- The pool has auto-commit off. From Seata's source, that saves two statements per branch; it was not measured alone.

## Tuning

`checkout.toml` on one 32-core virtual machine (AMD EPYC), loopback, three servers, `sync=true`. Each row is a new
cluster, 15 s of warm-up and 6 s of measurement. Every run had zero differing rows.

**The host was noisy.** "Wait" is the time that the virtual CPUs waited for the host's, out of about 1,300 CPU seconds in
a run. It moves the results as much as most settings do, and most rows are one run.

"Batched" is request and response batching; unbatched runs set `transport.minServerPoolSize`. "Pool" is the parallelism
of the common pool. "100 ms" is `server.recovery.asyncCommittingRetryPeriod` (default 1,000). CPU is that of the three
servers per commit. Heaps are 4 GiB and pre-touched unless stated.

`memory`, 4 clients:

| Server JDK | Requests | Pool | Limit | Other | Commits/s | Phase two/s | CPU, µs | Wait, s |
|---|---|---|---|---|---|---|---|---|
| 25 | batched | 128 | 1,024 | 8 GiB, not pre-touched | 2,159 | 1,225 | 8,557 | 62 |
| 25 | batched | 128 | 1,024 | | 2,375 | 1,229 | 7,729 | 142 |
| **17** | **batched** | **128** | **1,024** | | **3,489** | 2,605 | 5,359 | 7 |
| 17 | batched | 128 | 1,024 | repeat | **4,086** | 2,232 | 4,754 | 115 |
| 17 | batched | 128 | 1,024 | repeat | **2,721** | 1,847 | 5,443 | 117 |
| 17 | batched | 512 | 512 | 100 ms | 972 | 958 | 16,921 | 213 |
| 25 | 512 threads | 512 | 1,024 | 100 ms | 2,580 | 2,541 | 7,362 | 3 |
| 17 | 512 threads | 512 | 1,024 | 100 ms; begins timed out after 30 s, cause not found | 481 | 484 | 10,353 | 19 |
| 17 | 256 threads | 256 | 256 | | 1,769 | 1,694 | 5,412 | 213 |
| 17 | 1,024 threads | 128 | 1,024 | | 3,124 | 1,765 | 3,624 | 232 |

`mariadb`, scale 0.09 (12 databases on one server), pool 128, limit 256:

| Server JDK | Requests | Clients | Other | Commits/s | Phase two/s | CPU, µs | Wait, s |
|---|---|---|---|---|---|---|---|
| 25 | batched | 4 | 8 GiB, not pre-touched | 678 | 718 | 12,856 | 213 |
| 17 | batched | 1 | | 877 | 909 | 7,910 | 245 |
| 17 | 256 threads | 1 | | **1,882** | 1,796 | 4,409 | 48 |
| 17 | 256 threads | 2 | `useServerPrepStmts` | **1,893** | 1,761 | 4,569 | 85 |

## What it shows

- The defaults are the best rows: JDK 17, a pool of 128, batching for `memory` and none for `mariadb`. The gain of no
  batching on MariaDB is confounded with the host's noise.
- The best `memory` rates are not sustainable: phase two kept up only at about 2,600/s or less.
- In most `memory` runs the busiest thread of a server is its one state-machine thread, at 50 to 95% of a core. From the source, a
  follower decodes each entry there with Java serialization and two layers of JSON, and the codec is not configurable.
  That suggests that no setting gives a multiple of these rates.
- Wrong guess: that more threads for phase two would raise the peak. With a pool of 512 and a period of 100 ms phase two
  kept up, but the commit rate fell and CPU per commit rose.
- Wrong guess: that 15 s warms the servers up. The optimizing compiler was still busy near the end of it, and one MariaDB run rose
  from 1,063/s to 1,893/s between warm-up and measurement. The warm-up is now 45 s, **so these figures are lower bounds**.

## Checkouts on MariaDB

One otherwise idle 32-core virtual machine (AMD EPYC), loopback, MariaDB 10.11 with 12 databases, fsync on in the database and
in both coordinators. The two commands alternated, Seata first, and every run had zero violations.

```sh
scripts/bench-seata workloads/checkout.toml --saturate --duration 30 --participants mariadb --scale 0.09 --clients 2 --concurrency 256,512
sed 's/^max_p99_ms = 50$/max_p99_ms = 500/; s/^max_settle_p99_ms = 500$/max_settle_p99_ms = 2000/' workloads/checkout.toml >/tmp/peak.toml
bin/quorate bench /tmp/peak.toml --saturate --duration 30 --participants mariadb --scale 0.09
```

| Run | Seata, commits/s | p99, ms | CPU per commit, ms | Quorate, commits/s | p99, ms | CPU per commit, ms | Ratio |
|---|---|---|---|---|---|---|---|
| 1 | 1,721 | 628 | 11.1 | 6,221 | 479 | 3.5 | 3.6 |
| 2 | 1,877 | 388 | 10.6 | 7,321 | 447 | 3.1 | 3.9 |
| 3 | 1,900 | 419 | 10.6 | 6,825 | 412 | 3.3 | 3.6 |

The ratio of the medians is 3.6, and Quorate's worst run is 3.3 times Seata's best. That meets the required 3 and misses the
goal of 5. Seata has no latency limit, so Quorate's was raised to about Seata's p99; its rate within the workload's own 50 ms
was not measured, and the short steps at 3,600/s, just after the start, had 83 and 95 ms. Steps of 4 s passed up to 8,186/s,
but the backlog grew in every 30 s run above 7,700/s. Quorate's branch calls cross sockets and Seata's do not.
[Round trips](database-round-trips.md) lists the changes that preceded this.

## On 8 cores, with shared threads

Each of six 8-core virtual machines ran Seata for 30 s and then Quorate (faf0b382) for 20 s, both with `--saturate`, over loopback with fsync. Quorate's p99 limit was 500 ms.
Seata had `--concurrency 1024 --batching false` with `memory`, and `--clients 2 --concurrency 256` on MariaDB, where both had `--scale 0.09`. I did not tune those again for 8 cores.

| Participants | Seata, commits/s | p99, ms | Quorate, commits/s | p99, ms | Ratio on each machine |
|---|---|---|---|---|---|
| `memory` | 2,020, 2,070, 2,087 | 849 to 1,007 | 41,543, 40,770, 35,055 | 298 to 461 | 20.6, 19.7, 16.8 |
| MariaDB | 760, 523, 729 | 583 to 835 | 1,861, 1,078, 1,525 | 288 to 300 | **2.4, 2.1, 2.1** |

The MariaDB ratio is below the required 3. This is probably a regression, and not an effect of the smaller machine. Ten minutes later, dbde1d7 committed 2,708, 1,068 and 2,692/s on the same MariaDB machines,
and 49,956 and 42,347/s on the first and third with `memory`; I stopped the second. These are single runs that did not alternate, and I did not profile them.

## Not settled

The last `memory` row had the lowest CPU per commit on the noisiest host, so `--batching false` may win on a quiet one:
measure both and quote the higher. Not measured: limits above 1,024 (above 256 on MariaDB), 4 clients on MariaDB without
batching, the native transport, and other undo-record codecs.

## Pitfalls

- The client reads `registry.raft.serverAddr` from `file.conf`. In `registry.conf` it is ignored, and every begin fails.
- The SQL parser's loader needs Seata's classes to have a code source, so the clients' loader is a `URLClassLoader`.
- picocli takes `--server-option=-Dkey=value` for a missing value if the command has an option `-D`.
