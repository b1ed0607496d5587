# The figures of release 0.1

These are the test kit's results as `docs/reference/performance.md` gave them for dbde1d7, with their methods and every run. [second-release-figures.md](second-release-figures.md) has the later ones.

## The test kit's workloads

Every figure below comes from [`quorate bench`](../../docs/reference/benchmark.md), which also draws the plots. Load is open-loop, latency counts
from the scheduled arrival, and groups have three replicas with fsync on. None of these runs had a safety violation. **Bold** figures
miss their bound. [One machine](#one-machine), [Separate machines](#separate-machines), [Adding nodes](#adding-nodes) and
[Failure scenarios](#failure-scenarios) are of release 0.1, whose batching, registration and phase two differ.

| Hardware | Cores | Round trip | fsync | TLS |
|---|---|---|---|---|
| One machine, for coordinators, services and load | 32 virtual AMD EPYC | 0.09 ms, loopback | 0.3 ms | No |
| Separate machines | 8 virtual each | 2.4 ms idle, 7 to 15 ms under load, through a user-space tunnel | 0.4 to 0.9 ms | Mutual |

## One machine

`checkout.toml` at full scale (120 databases, 400 instances) on an otherwise idle machine. A rate is the highest offered rate
that `--saturate` confirms with a p99 of at most 50 ms. Each figure is of three runs, one of them with `--seed 11`.

| Measurement | Options | Median | Worst | Target | Goal |
|---|---|---|---|---|---|
| Coordinator tier (checkouts/s) | `--participants memory --saturate` | 162,400 | 160,200 | 150,000 | 400,000 |
| Coordinator CPU per checkout there, all replicas (µs) | | 79.2 | **80.1** | 80 | 30 |
| Its commits over Seata's peak | | **31 times** | 30 times | 40 | 100 |
| End to end with SQLite (checkouts/s) | `--saturate` | 27,500 | 20,000 | 20,000 | 40,000 |
| p50 at 500/s (ms) | `--participants memory --rate 500 --duration 30` | 5.8 | 5.9 | 6 | 4 |
| Commits on MariaDB over Seata's AT mode | See below | 3.6 times | 3.3 times | 3 | 5 |

The p99 bound sets the two rates, not the throughput: warm processes carry 210,000/s with `memory` for five seconds, at a p99 of 54 to 240 ms. Host steal
lowers them; the worst SQLite run had 83 s of it, and the others at most 5 s. These are single runs:

| Options | Offered/s | p50, p99 (ms) | Coordinator CPU (µs) |
|---|---|---|---|
| `--saturate --database-sync full`, at 9c7db81 | 2,700 | 22, 44 | 2,730 |
| `--participants memory --saturate`, with uniform keys and 12 rows per checkout, at 9c7db81 | 81,900 | 19, 39 | 158 |

The baseline commit, 5983fc1, ran at fixed rates in alternation. With SQLite it meets the bound at 8,000/s and not at 10,000/s, so the
gain is 2.8 to 3.4 times. With `memory` it meets it at 60,000/s without steal, and misses it at 42,000 and 50,000/s with steal, so the gain
is at most 2.7 times.

Seata 2.0.0 in Raft mode has no latency bound here; see the [driver](../../verification/seata-comparison/README.md). Without databases it
commits 4,880 to 5,150/s in runs that alternate with Quorate's (`--saturate --duration 30 --concurrency 1024 --batching false`).
On MariaDB (`--participants mariadb --scale 0.09 --saturate`, alternating) Seata commits 1,721 to 1,900/s at a p99 of 388 to
628 ms, and Quorate 6,221 to 7,321/s with its p99 bound raised to 500 ms. Those runs predate the current
[schema checks](../../docs/reference/jdbc.md#schema-changes) and JVM options.

### Roofline

A checkout has four branches: six consensus rounds in series, 10 client requests, 19 commands and 505 bytes of log.

| Resource | Floor | Measured |
|---|---|---|
| Latency | 3.5 ms: six rounds of 0.45 ms, and four hops | 5.8 ms at 500/s |
| Applying 19 commands on three replicas | 11 µs, at two cache misses of 100 ns each | 21% of the loops' time at 120,000/s, and 48% in overload; a miss costs 200 ns here |
| Sending and receiving | 15 µs, at 10 requests per packet | 42% of the loops' time, at 2 to 4 requests per packet |
| Log | 200 MB/s per node at 400,000/s, of a disk's 500 or more | Not the limit |
| A SQLite branch | 44 µs | 110 µs, of which SQLite is 39% |

Each of the 400 instances has its own connection, so packets cannot carry more requests without a longer wait. [Batches](../../docs/internals/architecture.md#batching)
grow with the load, so CPU per checkout falls as the rate rises: three nodes use 6 cores at
500/s and 13 at saturation.

## Separate machines

**No run on this network meets a 50 ms bound**, so rates are judged by a commit share of 0.99 alone. A `memory` checkout is about
17 sequential round trips, which take 41 ms on the idle network; the p50 at 1,000/s is 46 to 52 ms. SQLite adds four. Under load
the tunnel's queue triples the round trip, and [batching](../../docs/internals/architecture.md#batching), which limits that queue, adds up to about 50 ms.
The host took up to 18% of single machines' CPU, and the slowest machine sets a run's result.

### Coordinator tier

These are five runs of `checkout.toml --participants memory`, with seeds 1, 2, 3, 1 and 2, and rising phases of 10 to 20 s in place of its one
phase. Three coordinators have 5 load machines, and twelve have 9 with `--load-threads 4`.

| Coordinators, groups | Offered/s | Commit shares | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 3, 12 | 40,000 | 1.000 each | 142 to 231 | 212 to 616 |
| | 70,000 | 0.996 to 1.000 | 162 to 383 | 246 to 2,734 |
| | 85,000 | **0.817**, 0.999, 0.998, 0.999, 0.999 | 179 to 672 | 299 to 4,813 |
| | 100,000 | **0.762, 0.778, 0.949**, 0.999, 0.999 | 189 to 778 | 320 to 4,973 |
| | 115,000 | **0.904, 0.676, 0.905**, 0.999, 0.999 | 197 to 735 | 356 to 4,661 |
| 12, 48 | 200,000 | 0.997, **0.975**, 0.997, 0.997, 0.997 | 236 to 275 | 457 to 2,581 |
| | 300,000 | 0.994, **0.940**, 0.993, 0.995, 0.993 | 274 to 358 | 707 to 2,660 |
| | 350,000 | **0.965, 0.896, 0.968, 0.987, 0.929** | 323 to 574 | 1,326 to 3,031 |
| | 400,000 | **0.966, 0.875, 0.943, 0.982, 0.879** | 392 to 644 | 1,179 to 2,540 |

The median rates are 85,000/s and 300,000/s, a ratio of 3.5; the target is 3. Host steal inflates that ratio: one of the three coordinators
lost 15 to 18% in the first three runs, and none over 2% in the last two, where the ratio is **2.6**. The slowest of the twelve lost 10 to 13% in
every run. The limit is the slowest coordinator, on which the tunnel takes 1.3 cores.

After a step from 40,000/s to 400,000/s and then to 550,000/s, twelve coordinators commit 325,000 to 422,000/s (one run). In the
next 20 s, at 300,000/s, the share is still **0.95**. Overload can cause elections: that run had none, and four of the ten runs above had one to six.

### End to end

Each row is one run with SQLite at full scale, on 3 coordinator, 10 service and 3 load machines (128 cores). The first exits
with 0, and the others with 1.

| Workload | Result | p50, p99 (ms) |
|---|---|---|
| `machine_loss.toml`: 40,000/s for ten minutes, with a coordinator's power loss | Commit share 0.9996, `failover_p99_ms` 1,144, longest begin 591 ms, longest outage 453 ms, peak RSS 1.9 GiB | 309, 670 |
| The same on other machines | Commit share 0.997, `failover_p99_ms` 908, longest begin 604 ms, longest outage **26 s**, peak RSS 2.1 GiB | 324, 1,133 |
| `failover_backlog.toml` | 273,000 pending branches drain in 3.4 s without a repeat, at a p99 of **1,216 ms** | 321, **672** |
| `flash_sale.toml --reservable` | All 4,845 eligible sales per second commit, at a p99 of **556 ms**; unrelated p99 rises **1.46** times | 211, **477** |
| `flash_sale.toml` | **6.8** sales per second; unrelated p99 rises 1.17 times | 218, **360** |

The logs put the 26 s outage four minutes before the power loss. A service machine with 15% steal fell behind in the cold start, and
one of its databases had over 1,000 branches waiting for a connection. About that database's share of the checkouts was rolled back until second 85.
The plot is of the first run.

![A coordinator loses power at 40,000 checkouts per second](../../docs/plots/machine-loss.svg)

### Thirty minutes at peak

`soak.toml --participants memory` offers 40,000/s with an outcome retention of 30 s. This is one run on 3 coordinator and
3 load machines, with no election. The ranges cover all coordinators.

| Minutes | RSS (MiB) | Heap after a marking cycle (MiB) | Disk (MiB) |
|---|---|---|---|
| 5 to 15, in which the initial heap fills | 1,143 to 1,301 | No cycle | 113 to 114 |
| 15 to 20, in which the heap grows once | 1,289 to 1,432 | 102 to 110 | 113 to 114 |
| 20 to 30 | 1,417 to 1,434 | 110 again, on the one node with a second cycle | 113 to 115 |

The heap figures are from `--jvm-option=-Xlog:gc:file=gc-%p.log`. **This run was stopped after 1,780 of its 1,830 s**, so its history was not
checked and it has no latency figures. The last complete run, at 9917946, predates the current JVM options, snapshot frequency and log
retention. It exits with 0 after 73 million checkouts, with a commit share of 0.9999, a p50 of 160 ms and a p99 of 310 ms.

## Adding nodes

`scripts/scale-test` runs 3, 12 and 30 nodes on one machine in seven minutes and 13 GiB. Each node adds two groups, five databases and
5 checkouts/s. These are the medians and worst values of three runs on 8 virtual cores, over loopback.

| Nodes | Idle CPU per node (ms/s) | Idle packets/s per node | CPU per checkout (ms) | Packets per checkout | fsyncs per checkout | Log per checkout (KiB) |
|---|---|---|---|---|---|---|
| 3 | 65, 85 | 382, 397 | 35, 36 | 145, 146 | 40, 42 | 160, 166 |
| 12 | 79, 81 | 341, 361 | 45, 50 | 185, 185 | 51, 52 | 206, 206 |
| 30 | 80, 84 | 330, 332 | 23, 25 | 148, 153 | 32, 32 | 129, 130 |

The idle cost is flat. The cost of a checkout has no trend, but is highest at 12 nodes; at 30 the machine is busy, which probably
lets some work share a batch. At this rate almost nothing else does, and each fsync writes a 4 KiB block, so these are the costs
without batching. With it, in the [coordinator tier's runs](#coordinator-tier), a checkout takes 96 to 117 µs of CPU on 3 machines and
98 to 109 µs on 12.

### Limits at 100 nodes and 4,000 instances

An idle node's traffic does not grow with the cluster: it exchanges heartbeats with the replicas of its own groups, and its
directory with one peer. Under load, every group's leader talks to every other, so each event loop writes to every node, at most
once per 4.5 ms on the network above. With four loops that is up to 10,000 packets/s from each of 12 nodes, and 88,000 from each of
100, where a packet would carry about four commands at the same load per node. Those packets are the limit; one connection per pair of nodes would divide them by four. An
instance needs one connection per database and one for its home group, so 4,000 instances are under 100 per node. One
database never gets more than one group's event loop.

## Failure scenarios

Unless stated, these are single runs at `--scale 0.25` with SQLite on the one machine.

### Leader failures

`repeated_failover.toml --scale 0.1`: 100 failures at 4,000 checkouts/s, on 5 machines. It exits with 0. Every eligible
transaction that was undecided at a failure committed, and an isolated replica refused a request within 633 ms. Eight pauses
began before a killed node was back, so they left no majority and are not counted.

| Failure | Trials | Longest time to a successful begin: median, worst trial (ms) |
|---|---|---|
| Crash | 34 | 117, 231 |
| Pause | 25 | 444, 569 |
| Isolation from the other coordinators | 33 | 715, 863 |

`mixed_faults.toml` exits with 0 on 24 cores: the longest begin is 754 ms, the longest outage outside the power loss of all
nodes is 983 ms, and 99.95% of the undecided transactions commit.

![Every kind of fault in turn](../../docs/plots/mixed-faults.svg)

### A leader dies with 150,000 unfinished transactions

| | `failover_backlog.toml` | `failover_undecided.toml` | Bound |
|---|---|---|---|
| State at the crash | 256,000 pending branches | 337,000 open transactions on 3 nodes | |
| Longest begin, longest outage (ms) | 90, 130 | 113, 197 | 2,000 |
| Drain (s) | 2.7 | 0.1 | 15 |
| p99 (ms); during the drain | 23; 69 | 41 | 50; 100 |
| Peak RSS (GiB) | 1.4 | 1.9 | |

Both exit with 0 at fdf8ad6, so at least 99% of the undecided transactions commit, and at most 5% of the deliveries are repeats.

### A database is out for ten minutes

`database_outage.toml`: one database is unreachable, and another fails phase two at 6,000 branches/s. A follower and a leader
are killed under that backlog.

| | Measured | Bound |
|---|---|---|
| Peak backlog (branches) | 3.6 million | at least 3 million |
| Drain under load (s) | 150 | 180 |
| Peak RSS (GiB) | 1.7 | 3 |
| Longest begin, longest outage of a healthy database (ms) | 128, 372 | 2,000 |
| Commit share of unrelated checkouts | 1 | 0.99 |
| p99 (ms); during the drain | **108**; 58 | 50; 100 |

This run, at 9387b21, had 23 cores, tests on the others, and a core of host steal on average. Its p50 was 22 ms, twice that of an idle machine.

![The ten-minute outage](../../docs/plots/database-outage.svg)

### The backlog limit

`backlog_limit.toml --participants memory`, at full scale, exits with 0. One database's backlog stops at its limit of
10.0 million branches, a third of them undos, and its new branches are refused. All other eligible checkouts commit. The
peak RSS is 2.1 GiB and the peak disk use 0.7 GiB per node. When that database's leader is killed, the longest begin is
303 ms. The backlog drains in 32 s while 30,000 new branches arrive per second.

![Ten million pending branches](../../docs/plots/backlog-limit.svg)

### Contended rows

An exclusive lock is held for four consensus rounds and the later branches, so the rate of one row is the inverse of that
time. Reservations do not wait for each other.

| `flash_sale.toml`, 5,000/s at one row | Exclusive, at fdf8ad6 | `--reservable`, beside builds | Bound |
|---|---|---|---|
| Sales committed per second | 167 | 4,848: every eligible one | 150 |
| Unrelated checkouts that commit | 100% | 100% | 99.9% |
| Their p99 before and during the sale (ms) | 15, 19 | 31, 40 | 50 |
| That ratio; at this scale the sale adds 57% to the load | **1.27** | **1.31** | 1.25 |

![The flash sale with a reservable column](../../docs/plots/flash-sale-reservable.svg)

`deadlock_and_timeout_storm.toml` exits with 0 on 24 cores:

| | Measured | Bound |
|---|---|---|
| Commit share of each lock order at 500/s | 0.98 | 0.8 |
| Commits/s of each at 2,500/s | 653 | 100 |
| Unrelated checkouts: commit share, p99 (ms) | 1, 32 | 0.995, 75 |

![Deadlocks and abandoned transactions](../../docs/plots/deadlock-storm.svg)

### At full scale with `memory` participants

| Workload, single run | Cores, steal (s) | Result | Bound |
|---|---|---|---|
| `deadlock_and_timeout_storm.toml` | 23, 58 | Exits with 0 | |
| `flash_sale.toml` | 32, 99 | **129** sales/s | 150 |
| `failover_undecided.toml` | 32, 15 | p99 **58** ms | 50 |
| `database_outage.toml` | 23, 306 | p99 **109** ms | 50 |

They meet their other expectations. Latency is highest while a node is down, when some event loops lead two groups.

On 32 cores, `checkout_faults.toml` exits with 0. `checkout.toml` has a p99 of **92** ms with 452 s of steal, and `failover_backlog.toml`
one of **177** ms during the drain.
