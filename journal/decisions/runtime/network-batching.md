# Batching between machines

Status: superseded by [One batch level for every wait](batch-level.md).

## Problem

On separate machines, three coordinators with memory participants took 395 ms per checkout at 20,000/s, with a quarter of their cores
idle. The machines have 8 virtual cores and a user-space tunnel. At 130,000 to 165,000 packets/s, both ways together, its thread is saturated,
and the round trip rises from 3.5 ms to 14 ms and more. A loop that runs a turn for every event reaches that limit at any rate, and
only the queue in the tunnel then makes the batches grow. The settings of `journal/decisions/runtime/pacing.md` were chosen on loopback, where a packet costs microseconds.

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

## Results

Machines with 8 virtual cores, of which the host took up to 18%; round trip 3.5 ms idle and 7 to 15 ms under load; TLS, fsync on. No run had a
safety violation. **None meets the 50 ms bound on p99**: a checkout is over 20 sequential round trips. The rates below are judged by the commit share of 0.99 alone.

### The coordinator tier

`checkout.toml --participants memory` with rising phases of 12 to 25 s. Each cell has one commit share per run.

| Coordinators, groups, load machines | Offered/s | Commit share | p99 (ms) |
|---|---|---|---|
| 3, 12, 5 | 70,000 | 0.999 | 673 |
| | 85,000 | 0.999, 0.999, **0.913** | 627, 723, 2,753 |
| | 100,000 | **0.814, 0.873, 0.851** | 3,500 to 4,500 |
| 12, 24, 9, at c880128 | 200,000 | 0.996, **0.976**, 0.996 | 1,009, 1,027, 650 |
| | 300,000 | **0.964, 0.919, 0.949** | 1,764, 1,635, 1,142 |
| | 340,000 | **0.947, 0.909, 0.912** | about 1,800 |
| The same 20 minutes earlier, with the shedder's target capped at 150 ms | 200,000, 260,000, 300,000 | 0.997, 0.995, 0.992 | 547, 831, 1,190 |

So twelve machines hold 200,000/s in two runs of three, which is 2.4 times the 85,000/s of three; no rate between 200,000 and 300,000 was tried on that code.
At 300,000/s the loss was 5% refused begins and 0.8% aborts, in the one run that I broke down. The cap had been lowered to 80 ms against a collapse after a cold
start on one machine, and probably causes the refusals; other changes and the steal differed too. 48 groups were no better than 24.

Three machines were at 80% of their CPU and their tunnel's thread at 82% near 100,000/s, and then had elections. I did not find what stalls them.

### SQLite at full scale

6 coordinator, 12 service and 3 load machines, 168 cores; single runs.

| Workload | Result | p50, p99 (ms) |
|---|---|---|
| `machine_loss.toml`: 40,000/s for ten minutes | Exits with 0. Commit share 0.9997, `failover_p99_ms` 816, longest begin 496 ms, and every undecided transaction commits | 243, 518 |
| `failover_backlog.toml` | 206,000 pending branches drain in 3.2 s without a repeat; longest begin 290 ms. Misses only its latency bounds | 246, 453 |
| `flash_sale.toml --reservable` | Every eligible sale commits, 4,845/s. Unrelated p99 rises 1.06 times. Misses only its latency bounds | 286, 491 |
| `flash_sale.toml` | The exclusive row commits **7.7/s**, since it is locked for 130 ms. Unrelated p99 does not rise | 217, 338 (unrelated) |

The lost machine is the test kit's power loss of one coordinator, whose connections stay silent. With 3, 10 and 3 machines (128 cores), a 90 s version refused half of the begins
after the loss. That run had the 20 ms shedding target and was not repeated.

The batching has a cost here: an earlier run at a quarter of this load, on other machines and without it, committed 14/s on the exclusive row.

## Second round: replies and messages between leaders

These are other machines of the same kind, with a better network: an idle TCP echo takes 2.4 ms, and the kernel's minimum is about 1 ms. The
host took 0 to 13% of single coordinators, and the slowest one sets a run's result. "Old" is 28c1a6b.

**Where 220 ms went at 40,000/s.** A `memory` checkout is about 17 round trips: 2 for the begin, 3 per branch, and 2 to 3 for the commit. That is 41 ms on the
idle network, and 46 to 49 ms were measured at 1,000/s. But the tunnel's thread was at 85% from 15,000/s on, and the kernel's smoothed round trip at 7 to 12 ms.
Of a coordinator's 120,000 packets/s, 99,000 were its clients': 43,000 requests, 38,000 replies and 18,000 pure acknowledgements. The waits followed the
minimum round trip, so they were half of what the first round had chosen, and replies had no wait at all. With 12 nodes, each loop also wrote to 11 peers in every turn.

A build with waits that changed every 5 or 6 s within one run gave these p50, p99 in ms. Two values are two passes.

| 3 coordinators: between requests, turns, replies (ms) | 40,000/s, run 1 | 40,000/s, run 2: p50 | 90,000/s |
|---|---|---|---|
| Old: about 4, 0.4, 0 | 247, 514 | 231 and 214 | 340, 600 |
| 8, 1, 0 | 179, 343 | | 219, 346 |
| 4, 1, 4 | 212, 509 | | 255, 447 |
| 6, 1, 6 | 162, 235 | 166 and 161 | 221, 362 |
| 6, 0.5, 6 | | 153 and 148 | |
| 6, 0.25, 6 | | 168 and 152 | |
| 8, 0.5, 8 | 146, 211 | | 213, 340 |
| 8, 2, 8 | 167, 247 | | 220, 337 |
| 12, 1, 12 | 165, 236 | | 206, 320 |

| 12 coordinators: requests, turns, replies, messages between leaders | 200,000/s | 300,000/s |
|---|---|---|
| Old | 269, 577 | 324, 786 |
| 8, 1, 0, 0 | 223, 387 | 264, 542 |
| 8, 2, 4, 0 | 209, 346 | 258, 492 |
| 8, 2, 4, 4 | 196, 325 | 234, 445 |
| 8, 1, 4, 4 | 203, 355 | 225, 438 |
| 8, 2, 8, 8 | 206, 350 | 233, 445 |
| 8, 4, 4, 0 | 249, 421 | 273, 528 |

**Decision.** Requests wait four round trips instead of two, which is most of the gain. Replies wait four, up to 6 ms, and a peer connection without a Raft
message three, up to 4.5 ms. The optimum is flat: beyond it the waits cost what the shorter queue saves. Waits of 6 and 3 ms in the server cost 3 ms of p50 at 1,000/s and 4 ms at
10,000/s; with requests always 6 ms apart too, 14 ms at 10,000/s.

| Tried without a gain | Result |
|---|---|
| 1 or 2 ms between Raft writes | p50 164 and 154 against 168 and 152 with three nodes; 161 against 169 with twelve |
| Turns 1 or 2 ms apart, or twice their own duration apart, at 350,000/s | p50 340 to 441 against 381 to 391, in three passes |
| One connection for both directions | Not built: peers' pure acknowledgements were 4% of the packets of three nodes |

### Alternating runs

Phases of 20 s, seeds 1 to 3. "New" is 9917946, which also has `journal/decisions/consensus/needless-elections.md`, `journal/decisions/coordinator/delivery-retransmission.md` and a shedder that tolerates 200 ms more.
"Large heap" adds `-Xms1500m -XX:NewSize=900m -XX:+AlwaysPreTouch`.

| 3 coordinators, 12 groups | p50; p99 at 40,000/s | Share at 100,000/s | At 115,000/s | Elections |
|---|---|---|---|---|
| Old | 243, 227, 180; 439, 451, 403 | 0.907, 0.997, 0.998 | 0.860, 0.865, 0.768 | 0, 0, 3 |
| New | 163, 163, 183; 255, 259, 279 | 0.999, 0.999, 0.998 | 0.998, 0.913, 0.997 | 0 |
| New, large heap | 176, 194, 180; 277, 305, 283 | 0.999 each | 0.998, 0.998, 0.999 | 0 |

| 12 coordinators, 48 groups | p99 at 200,000/s | Share at 350,000/s | At 400,000/s |
|---|---|---|---|
| Old | 531, 612, 592 | 0.992, 0.992, 0.988 | 0.982, 0.987, 0.961 |
| Old, 24 groups, one run | 443 | 0.993 | 0.976 |
| New | 432, 409, 433 | 0.993, 0.994, 0.992 | 0.885, 0.990, 0.869 |
| New, large heap | 419, 410, 387 | 0.993, 0.994, 0.994 | 0.991, 0.992, 0.990 |

- **Most of the step from 200,000/s is not the code.** The old code holds 300,000/s here, with either group count. The network and
  `--load-threads 4` differ from the first round, and I did not separate them.
- An earlier pair on three coordinators, before the shedder changed, went the other way: at 100,000/s the new code committed 0.895 with 13% steal on one node, and the old 0.997 with 10%.
- **Past the limit the new code loses more** at 400,000/s. In those two runs the p99 reached 2.8 s and the heaps grew. I suspect the later shedding, and did not isolate it.
- The limit is the CPU of the slowest coordinator, of which the tunnel takes 1.3 cores. The large heap cuts the collections' pauses from 2.3 to 3.0 s per run to 0.9 s. It is not the default,
  because every node would touch 1.5 GiB at each start.
- Below the limit the share falls smoothly, from 0.997 at 200,000/s to 0.991 at 400,000/s. That is probably contention, since the hottest rows are locked for a whole checkout; I did not break it down.

### With huge pages and early tenuring

The JVM options changed afterwards (fdf8ad6), so I repeated the runs at 19f85c4; `docs/reference/performance.md` has them. Three coordinators then held only 85,000/s in all runs, at a p50 of
201 to 232 ms at 40,000/s, and twelve 300,000/s. **These runs did not alternate with the others, and their slowest node lost more to the host**: 10 to 12% against 2 to 7% with three. So
the options may or may not cost throughput here. One of them had an election in overload. The step test of `journal/decisions/coordinator/delivery-retransmission.md` recovered again, but with four elections and an RSS of 2.6 GiB.

### Failover and SQLite

`repeated_failover.toml --participants memory --scale 0.1` ran once for each version, at the same time on different machines, and both exited with 0. The longest begin per failure had a mean of 461 ms
before and 451 ms after, a median of 426 and 447, and a maximum of 889 and 997.

SQLite now passes `machine_loss.toml` on 128 cores. While one of the three coordinators was down, the others' heaps grew to their maximum, which fits the 32 MiB of log that each of 12 groups retained for it. The RSS
reached 2.7 GiB and the run's p99 987 ms. That predates 9387b21. The exclusive row of the flash sale commits 6.4 to 7.6/s in two runs, against 7.7 before, and `failover_backlog.toml` drains in 1.8 and 2.3 s. The load machines' branch
calls are not batched by the round trip, and are most of their 80,000 packets/s; that is the next thing to try for this latency.

## Third round: the larger young generation

Everything again at 76d8ac9, which has `-Xms1g -XX:NewSize=640m`, rarer snapshots and less retained log. No completed run had a safety violation.

The first three runs of each size were worse than those at 19f85c4, and I suspected a regression. So I went on to alternate with that code ("old") on the same machines. Rows are in
order of time. Steal is that of the worst coordinator, and elections count groups.

| 3 coordinators | Seed | Steal (%) | Share at 70,000, 85,000, 100,000, 115,000/s | p99 at 40,000/s (ms) | CPU (µs) | Elections | Exit code |
|---|---|---|---|---|---|---|---|
| New | 1 | 18 | 0.996, 0.817, 0.762, 0.904 | 616 | 116 | 2 | 1 |
| New | 2 | 15 | 0.999, 0.999, 0.778, 0.676 | 301 | 117 | 4 | 1 |
| New | 3 | 15 | 0.999, 0.998, 0.949, 0.905 | 315 | 105 | 1 | 1 |
| Old | 1 | 12 | 0.999, 0.999, 0.732, 0.640 | 499 | 122 | 0 | 1 |
| New | 1 | 2 | 1.000, 0.999, 0.999, 0.999 | 212 | 96 | 0 | 0 |
| Old | 2 | 2 | 1.000, 0.999, 0.999, 0.998 | 255 | 104 | 0 | 0 |
| New | 2 | 1 | 1.000, 0.999, 0.999, 0.999 | 216 | 101 | 0 | 0 |
| Old | 3 | 2 | 1.000, 0.999, 0.999, 0.999 | 226 | 99 | 0 | 0 |

| 12 coordinators | Seed | Steal (%) | Share at 200,000, 300,000, 350,000, 400,000/s | p99 at 200,000/s (ms) | CPU (µs) | Elections | Exit code |
|---|---|---|---|---|---|---|---|
| New | 1 | 13 | 0.997, 0.994, 0.965, 0.966 | 647 | 101 | 0 | 1 |
| New | 2 | 12 | 0.975, 0.940, 0.896, 0.875 | 2,581 | 109 | 0 | 1 |
| New | 3 | 13 | 0.997, 0.993, 0.968, 0.943 | 578 | 101 | 6 | 1 |
| Old | 1 | 11 | 0.997, 0.987, 0.990, 0.974 | 541 | 105 | 0 | 1 |
| New | 1 | 10 | 0.997, 0.995, 0.987, 0.982 | 457 | 98 | 0 | 1 |
| Old | 2 | 7 | 0.998, 0.993, 0.965, 0.928 | 470 | 106 | 0 | 1 |
| New | 2 | 10 | 0.997, 0.993, 0.929, 0.879 | 813 | 106 | 0 | 1 |

A third old run on twelve was discarded unread when the machines were released.

- **The result follows the steal, and these runs show no difference between the versions.** The same three machines hold 85,000/s or less with it, and 115,000/s without, on either.
- **One slow node can cost twelve their 200,000/s.** In the second run one node retransmitted TCP segments from that rate on, and its RSS grew to 2.6 GiB. The loss was mostly
  rollbacks, not refused begins. I did not find why shedding did not prevent them.
- The step test committed 358,000, 345,000 and 325,000/s at 400,000/s, and 422,000/s at 550,000/s, without an election. Back at 300,000/s its shares were 0.942 and 0.954 in two phases of 10 s. It exits with 1.

| SQLite on 128 cores | Commit share | p50, p99 (ms) | Other figures | Exit code |
|---|---|---|---|---|
| `machine_loss.toml` | 0.9996 | 309, 670 | `failover_p99_ms` 1,144, outage 453 ms, RSS 1.9 GiB | 0 |
| The same, on other machines | 0.9966 | 324, 1,133 | `failover_p99_ms` 908, outage 26,020 ms, RSS 2.1 GiB | 1 |
| `failover_backlog.toml` | 0.9995 | 321, 672 | 273,000 branches drain in 3.4 s; longest begin 345 ms | 1 |
| `flash_sale.toml --reservable` | 1 | 211, 477 | 4,845 sales/s; unrelated p99 from 358 to 523 ms | 1 |
| `flash_sale.toml` | 0.9999 of the unrelated | 218, 360 | 6.8 sales/s; unrelated p99 from 318 to 371 ms | 1 |

**The 26 s outage is open.** The report gives neither its time nor its database, so this is inferred. The load starts at 40,000/s on cold JVMs, and a service machine with 15% steal fell behind.
A connection pool of `order-05` had 1,107 waiters, and one of its phase-two batches had no report for 19.7 s. Until second 85 there were 1,300 extra rollbacks per second, which is one order
database's share, and none around the power loss at second 330. Probably branches reached the head of the queue after their transaction's timeout, so the database stayed busy
without a commit. The coordinators were not overloaded, and nothing refused that database's new work.
