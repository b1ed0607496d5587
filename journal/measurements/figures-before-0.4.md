# Figures that the manual had before release 0.4

These left `docs/reference/performance.md` because they were not measured again. Unless stated otherwise, they describe release 0.2.

## A real checkout

The host took 16 to 30 CPU seconds from these runs of `scripts/bench-checkout`.

| | No coordinator | Quorate 0.2 | Quorate over no coordinator |
|---|---|---|---|
| PostgreSQL CPU with 1,000 functions and 300 views (ms) | 1.49 (1.52) | 3.08 (3.17) | 2.09 (2.10) |
| PostgreSQL CPU through PgBouncer 1.18 in transaction mode (ms) | 2.25 (2.36) | 5.32 (5.39) | 2.35 (2.40) |
| Slowest checkout after a `CREATE VIEW` in the large catalog (ms) | 17 (21) | 48 (74) | |
| Flash sale of one reservable MySQL row (/s) | 1,800 (1,770) | 1,350 (1,340) | 0.75 (0.74) |

## One hot row

`bin/quorate bench workloads/hot_row.toml --participants postgresql --reservable` offers 5,000 debits per second at one PostgreSQL row, of which 3% roll back.
In each of three runs, all 4,819 eligible debits per second committed. The median p50 was 66 ms (worst 79), and the median p99 153 ms (worst 198).
The database and four instances shared 8 cores, and each coordinator had a virtual machine of 2, with fsync on; the round trip was not measured.

## Plain JDBC

`scripts/bench-jdbc --repeats 3` times each operation with the bare driver and through the wrapper, on one thread in a closed loop.
These are the medians of three alternating runs at bfdb8c1, in milliseconds. A ratio is computed within each run; the worst is in parentheses.

| | PostgreSQL, bare | Wrapped | Ratio | MySQL, bare | Wrapped | Ratio |
|---|---|---|---|---|---|---|
| Read of 1 row | 0.14 | 0.17 | 1.2 (1.3) | 0.17 | 0.17 | 1.1 (1.1) |
| Read of 10,000 rows | 6.3 | 9.2 | 1.4 (1.7) | 9.2 | 12 | 1.2 (1.4) |
| Local insert | 0.47 | 1.9 | 4.1 (5.2) | 0.57 | 2.9 | 4.5 (5.8) |
| Local update | 0.36 | 1.9 | 5.3 (5.5) | 0.66 | 2.5 | 4.2 (4.5) |
| Local transaction of 10 inserts | 1.7 | 4.3 | 2.5 (2.5) | 2.6 | 7.3 | 2.9 (3.2) |
| Local transaction of 10 updates | 2.3 | 12 | 5.1 (5.3) | 2.7 | 11 | 4.3 (4.8) |
| Local update of 10,000 rows | 55 | 98 | 1.7 (2.1) | 20 | 76 | 2.8 (4.1) |
| TPC-C New-Order | 7.7 | 51 | 6.6 (8.3) | 11 | 47 | 5.3 (5.9) |
| Batch of 10 inserts | 0.95 | 10 | 9.9 (17.7) | 2.9 | 11 | 3.3 (4.1) |
| Batch of 10 updates | 0.88 | 8.9 | 10.2 (10.4) | 3.1 | 11 | 4.0 (4.1) |
| Batch of 10,000 inserts | 146 | 266 | 1.8 (2.1) | 1,370 | 1,694 | 1.2 (1.4) |
| Batch of 10,000 updates | 149 | 226 | 1.6 (1.7) | 1,382 | 1,466 | 1.1 (1.1) |
| Batch of 10,000 upserts | 143 | 337 | 2.3 (2.4) | 1,194 | 1,556 | 1.2 (1.4) |
| Batches of 10,000 deletes and inserts | 188 | 316 | 1.6 (1.8) | 2,565 | 2,860 | 1.1 (1.2) |

- New-Order and the batches are one global transaction each, from its begin to its commit. The other rows run outside one.
- Small writes are far from the bare driver: they wait for the coordinator, in a local transaction once per update. Send updates as a [batch](../../docs/reference/sql-support.md#batches), which waits once.
- The drivers have their default batching, so Connector/J takes a round trip per entry, which hides the wrapper's cost. `--rewrite-batches` changes that.
- Three nodes run in the benchmark's process, on 16 shared cores with the database, over loopback without TLS and with fsync on. Other
  jobs ran at the same time, and ratios varied by up to a third between invocations.
- Each run has a new seed. The benchmark fails unless every result and the final rows equal the bare driver's.

## Undo and try-confirm-cancel

`scripts/bench-jdbc --workloads 'Undo|TCC' --repeats 3`, on one thread and 16 cores of a shared machine, over loopback with fsync on. Milliseconds, as median (worst).
An undo counts from the rollback request to the release of its locks, and try-confirm-cancel from the begin to the last callback.

| | PostgreSQL | MySQL |
|---|---|---|
| Undo of a 1-row update | 28 (34) | 37 (38) |
| Undo of a 10,000-row update | 365 (393) | 485 (538) |
| Undo of a 10,000-row delete | 178 (188) | 1,125 (1,178) |
| Undo of a 10,000-row insert | 175 (178) | 242 (270) |
| One try and its confirm | 16 (16) | 28 (31) |
| One try and its cancel | 15 (17) | 17 (19) |
| 200 tries of 10 kB and their confirms | 933 (933) | 1,619 (1,641) |

## The test kit's workloads

The remaining figures come from [`quorate bench`](../../docs/reference/benchmark.md). Its main workload, `checkout.toml`, has four branches per checkout on average, 120 databases and 400 service
instances. The databases are SQLite files, or tables in the load process with `--participants memory`, which loads the coordinators alone.
The `memory` figures were measured without the marks that those participants now send.

- Three coordinators sync every log entry. **The SQLite databases do not sync their commits**, unless a figure says so.
- Load is open-loop, and latency counts from the scheduled arrival. About 3% of the checkouts roll back by design, and are not counted as commits.
- A figure is the median of three runs, with the worst in parentheses, unless stated. Each run measures 3 to 20 s after a warm-up of 14 to 35 s.
- All machines are virtual AMD EPYC. Time that their host takes raises latency sharply, and it took up to 45% of single separate machines.

| Setup | Cores | Round trip, idle and under load (ms) |
|---|---|---|
| Loopback: coordinators, services and load on one machine | 32 | 0.1, 0.4 |
| [1 ms link](../../docs/reference/benchmark.md#a-network-on-one-machine): the same, with six threads that delay every packet | 32 | 1.4, 2 |
| Separate machines: 3 for coordinators, 10 for services and 3 for load, through a user-space tunnel | 8 each | 2.3, 4.5 to 6 |

## Latency

All runs have mutual TLS. Those of release 0.1 alternated with the current ones.

| Setup | Checkouts/s | p50 (ms) | p99 (ms) | Release 0.1: p50, p99 |
|---|---|---|---|---|
| Loopback | 500 | 14 (15) | 25 (27) | 8, 12 |
| Loopback | 10,000 | 24 (26) | 42 (50) | 12, 23 |
| 1 ms link | 10,000 | 53 (54) | 83 (89) | 96, 290 |
| 1 ms link, [concurrent calls](../../docs/guides/client.md#concurrent-calls) | 10,000 | 26 (27) | 41 (47) | |
| 1 ms link, `memory` | 40,000 | 51 (54) | 87 (104) | 91, 360 |
| Separate machines | 40,000 | 179 (184) | 310 (382) | 279, 468 |
| Separate machines, concurrent calls; one run | 40,000 | 116 | 201 | |

With SQLite, about 10 ms of the gain on the link and on separate machines comes from the benchmark's own thread counts.

A checkout waits for 16 round trips in series: two for the begin, three for each branch, and two for the commit. Six of them include an fsync. Concurrent calls leave
about 8. Between links of 5 and 10 ms at 100 checkouts/s, the p50 rises by 14.7 (18.8) round trips, and by 7.5 (13.0) with concurrent calls; those are five 8-core machines at `--scale 0.1`.

On the 1 ms link at 10,000/s, the round trips take about 30 ms, the coordinators' turns and fsyncs 11, waits for [batches](../../docs/internals/architecture.md#batching) 7, and SQL and
service calls 4. On loopback most of the latency is the limit on turns, which saves processor time:

| Checkouts/s on loopback | Cores of three coordinators, without their JIT compilers | Release 0.1 |
|---|---|---|
| 500 | 1.46 (1.50) | 5.8 |
| 10,000 | 6.2 (6.5) | 9.6 |

The compilers add 0.1 to 0.6 cores in the first minute.

## Throughput

These are single runs on loopback without TLS.

| Options | Commits/s | p50, p99 (ms) |
|---|---|---|
| `--saturate`: the highest rate with a p99 of at most 50 ms | 16,000 | 24, 44 |
| Two 4 s steps of that search at 32,000/s | 31,000 | p99 72 and 86 |
| `--database-sync full --rate 2000`: SQLite syncs every commit | 1,940 | 22, 39 |
| `--participants memory --rate 150000` | 145,600 | 25, 54 |

**The highest rates are lower than those of release 0.1.** It reached about 27,000/s with SQLite and 160,000/s with `memory` within that p99. On 8-core machines with a p99 limit of
500 ms, the current code commits 17% less with `memory`, and up to 43% less on MariaDB. Those comparisons are single runs that did not alternate.

| Against [Seata 2.0.0](../../verification/seata-comparison/README.md): `--saturate`, once on each of three 8-core machines | Seata, commits/s | Quorate, p99 at most 500 ms | Ratio |
|---|---|---|---|
| `--participants memory` | 2,070 | 40,800 | 19.7 (16.8) |
| `--participants mariadb --scale 0.09` | 729 | 1,525 | 2.1 (2.1) |

## Contended rows

An exclusive lock is held until the commit, so one row's rate is the inverse of the time that the later branches and the decision take.
[Reservations](figures-before-0.4.md#one-hot-row) do not wait for each other. `flash_sale.toml` offers 5,000 checkouts/s at one exclusive row.

| Setup | Sales/s | Release 0.1 |
|---|---|---|
| Separate machines, beside 35,000 other checkouts/s | 12 (9) | 5.6 |
| The same with the row as the last of four branches; one run | 26 | |
| Loopback on three 8-core machines, `--participants memory --scale 0.05` | 170, 147, and 5 on an overloaded one | 147, 129, 14 |

On separate machines, the p99 of the other checkouts is 0.97 (1.27) times that of an equal load without the row. In two runs of `deadlock_and_timeout_storm.toml` with the last row's options, each
lock order commits 92% of 500/s and at least 580/s of 2,500/s, and all unrelated checkouts commit.

## Adding nodes

These runs have `memory` participants, TLS, and separate 8-core machines, of which the least disturbed were coordinators. The rate rises in steps of 6 s, each 15 to 20% above the last.

| Coordinators, groups, load machines | Highest step with a commit share of 0.99 (/s) | p99 at the median's rate (ms) | Commits/s in overload |
|---|---|---|---|
| 3, 12, 5 | 100,000 (85,000) | 406 to 1,077 | 127,000 (122,000) |
| 12, 48, 8 | 300,000 (300,000) | 613 to 695 | 403,000 (387,000) |

An idle node's traffic does not grow with the cluster: it exchanges heartbeats with the replicas of its own groups, and its directory with one peer. `scripts/scale-test` compares the
costs of 3, 12 and 30 nodes on one machine. Under load every group's leader talks to every other, so the packets between nodes are the limit of a large cluster. An instance has one busy
connection per database and one for its home group. One database never gets more than one group's event loop.

## Overload and restarts

`overload.toml` starts cold at the peak rate, and offers ten times that for 20 s. These runs are on one machine with 32 cores; none had an election.

| Options | Offered/s | Commits/s in the step | Its p99 (ms) | p99 from 3 s after it (ms), bound 100 |
|---|---|---|---|---|
| `--participants memory` | 400,000 | 196,700; 192,900 | 994; 1,001 | 30; 31 |
| `--scale 0.25`, with SQLite | 100,000 | 22,800; 22,600; 23,000 | 1,098; 1,048; 1,043 | 40; 38; 39 |

The next table is `mixed_faults.toml` at 40,000/s, cut to the power loss of a leader and of all nodes, on separate machines. A restart counts from
the moment that a majority listens, to the first second with 90% of the rate.

| Participants; coordinator, service and load machines | `failover_p99_ms` | Restart of all nodes (s) |
|---|---|---|
| SQLite; 3, 10, 3 | 1,001; 914; 1,054 | 2.7; 5.1; 6.0, and on other machines 6.7; 6.4 |
| `memory`; 3, 0, 3 | 667; 778; 956 | 2.2; 2.0; 2.1, from the last node to listen |

| Single runs | Result |
|---|---|
| `mixed_faults.toml --participants memory` on one machine | Passes: commit share 0.9994, longest begin 0.8 s, longest outage 1.1 s, and 0.9993 of the undecided transactions commit |
| `mixed_faults.toml` with SQLite on 16 machines, with the least disturbed as coordinators | Passes: commit share 0.999, longest begin 1.2 s, longest outage 1.1 s, and 0.997 of the undecided transactions commit |
| `mixed_faults.toml` with SQLite on 16 machines whose host took up to 39% of a coordinator's CPU | **Fails**: commit share 0.937, and an outage of 16.5 s while that coordinator was one of two. No safety violation |
| `mixed_faults.toml` with SQLite on 21 machines whose host took up to 20% | Passes: commit share 0.996, longest begin 1.2 s, longest outage 0.8 s, and 0.995 of the undecided transactions commit. The restart of all nodes takes 5.2 s |
| The same, with up to 41% taken from a node that had just restarted and was one of two | **Fails**: commit share 0.979, longest begin 4.1 s, longest outage 2.4 s, and 0.82 of the undecided transactions commit. The restart takes 5.9 s. No safety violation |
| `repeated_failover.toml --scale 0.1` on six machines, twice | Passes: in the 189 of 200 leader failures that leave a majority, the longest begin is 754 ms. Every eligible undecided transaction commits |
| `checkout.toml --scale 0.07` on 8 cores, with 20 ms added to each commit of one database | The checkouts that do not use it have a commit share of at least 0.9998 |
| 40,000 four-branch transactions/s that are never decided | Begins are refused at 844,000 with the default heap, and at 144,000 with 512 MiB. No node has a full collection |

## Failure scenarios

On separate machines at 40,000/s, after a coordinator's power loss, the longest begin takes 545 (585) ms and the longest outage 488 (492) ms. At least 99.8% of the undecided transactions commit.

Single runs of release 0.3, on loopback at `--scale 0.25` with SQLite and 32 cores that light tests shared, had no safety violation. They missed only these expectations:

| Workload | Actual, for required |
|---|---|
| `overload.toml` | None missed |
| `failover_backlog.toml` | A p99 of 139 ms in the drain, for 100; an unrelated p99 of 62 ms, for 50 |
| `database_outage.toml` | A drain of 269 s, for 180; a p99 of 185 ms in the drain, for 100; an unrelated p99 of 109 ms, for 50 |

Later single runs, on a host that took about a quarter of the CPU, had no safety violation either, but missed more. `checkout.toml` had a commit share of 0.94 there without faults.

| Workload | Actual, for required |
|---|---|
| `mixed_faults.toml` | A commit share of 0.84, for 0.98 |
| `deadlock_and_timeout_storm.toml` | Each lock order commits 19%, for 80%, at a p99 of 1.3 s, for 0.5, and 91/s, for 100; an unrelated p99 of 346 ms, for 75 |
| `overload.toml` | Commit shares of 0.67 before and 0.97 after the step, for 0.99; 12,200/s in it, for 12,500; a p99 of 1,075 ms after it, for 100 |

**The next table and the plots are single runs of release 0.1**, on loopback at `--scale 0.25` with SQLite unless stated.

| Workload | Result | Peak RSS (GiB) |
|---|---|---|
| `failover_backlog.toml`: a leader dies with 256,000 pending branches | They drain in 2.7 s, at a p99 of 69 ms. At most 5% of the deliveries are repeats | 1.4 |
| `failover_undecided.toml`: with 337,000 open transactions | At least 99% of them commit, and the longest begin is 113 ms | 1.9 |
| `database_outage.toml`: ten minutes, and two killed coordinators | 3.6 million branches drain in 150 s. All unrelated checkouts commit, at a p99 of 108 ms on 23 cores | 1.7 |
| `backlog_limit.toml --participants memory` at full scale | One database's backlog stops at 10 million branches and drains in 32 s. Each node uses 0.7 GiB of disk | 2.1 |
| `soak.toml --participants memory`: 40,000/s on six machines, stopped after 1,780 s and so unchecked | RSS is constant from minute 20, and disk use stays at 115 MiB | 1.4 |

![Every kind of fault in turn](../../docs/plots/mixed-faults.svg)

![The ten-minute outage](../../docs/plots/database-outage.svg)

More plots: [a machine's power loss](../../docs/plots/machine-loss.svg), [the backlog limit](../../docs/plots/backlog-limit.svg), [a reservable flash sale](../../docs/plots/flash-sale-reservable.svg) and
[the deadlock storm](../../docs/plots/deadlock-storm.svg).
