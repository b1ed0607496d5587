# Where a checkout's time goes at full size

## Questions

One 32-core machine cannot run 40,000 SQLite checkouts per second beside three coordinators, and its loopback interface has no round trip.

1. **What does a branch wait for at full size?** On release 0.4 it took over three times its limit, and nobody traced it.
2. **After each big change: how far is the checkout's p50 from its limit?** The aim is a factor of two.
3. **Do the speed changes stay safe under faults at the full rate?** The testers' machine was too busy to reach it.
4. **Does the fixed code survive the brief's three failures at full size?** Their backlogs and rates do not fit on one machine.
5. **Why does a service machine collapse?** Logs of the collections should show whether its heap grows.
6. **Are the misses of those runs the noisy machines' fault?** That needs one machine with 32 cores that runs nothing else.

The smallest cluster that has carried this load is 16 machines with 8 cores: 3 for coordinators, 10 for services and 3 for load.

## Method

`checkout.toml` runs unchanged at 40,000/s over 120 SQLite databases and 400 instances. The coordinators sync and use TLS, and SQLite does not sync. All traffic passes a user-space tunnel on the machines' own cores, and the processors differ between machines.
**The host took up to half of single machines,** so compare a run with its own limit, and not with another run. The figures are for the seconds 30 to 90.

**The limit** is 17 round trips (2 for the begin, 3 for each of four branches, 3 for the commit), 7 syncs of 0.4 ms and 0.8 ms of SQL. A round trip is the median machine's UDP echo to a coordinator during the run.
A temporary patch records timestamps for one transaction in 256, and each stage of a branch is a difference on one machine's clock. The [programs](full-size-programs) have that patch, and sample each machine's processors.

## Before the speed work

Commit 156da38d, one run with the seed 248001. It committed 0.989 of its load, without a safety violation. The echo took 6.65 ms. **The p50 is 2.8 times the limit.**

| ms | p50 | p90 | p99 | Limit |
|---|---|---|---|---|
| Begin | 31 | 48 | 73 | 14 |
| Branches | 238 | 432 | 707 | 82 |
| Commit | 41 | 62 | 90 | 21 |
| Checkout, whole run | 327 | | 959 | 117 |

The phases are medians of 5 s intervals on one load machine; the other two agree within 12%.

| One branch, ms | Mean | p50 | p90 | p99 | Mean in the slowest 1% of branches | Limit |
|---|---|---|---|---|---|---|
| The call and its response | 10.2 | 6.2 | 18.7 | 73 | 105 | 6.65 |
| The service's and the client's queues | 4.8 | 0.3 | | | 146 | 0 |
| **The acquire waits for its frame** | 12.1 | 11.2 | 20.5 | 47 | 33 | 0 |
| To the leader and back | 14.6 | 9.6 | 28.5 | 90 | 96 | 6.65 |
| **In the leader** | 26.1 | 20.8 | 40.2 | 84 | 79 | 7.05 |
| After the grant: the loop's queue and the SQL | 3.4 | 0.7 | 4.8 | 57 | 69 | 0.2 |
| Branch | 71.1 | 55.1 | 108.7 | 355 | 528 | 20.6 |

| Share of all cores | Computing in the JVMs | Other, mostly the tunnel | Waiting for the disk | Taken by the host | Idle |
|---|---|---|---|---|---|
| Coordinators | 27% | 16% | 3% | 15% | 39% |
| Services | 36% | 9% | 1% | 15% | 40% |
| Load | 18% | 16% | 0% | 21% | 46% |

- **The machines mostly wait,** and a branch waits in two places: for its frame, and in the leader.
- **The last ones were last because of one slow machine.** The host took 51% of one service machine, which ran a tenth of the branches and 88% of the slowest 1%.
- **The start is cold.** The first 5 s committed a quarter of their arrivals, and the rollbacks needed 25 s to fall to the scripted 3%.
- One coordinator was quarantined as slow for most of the run, and another served 56% of the acquires.

### What the leader waits for

A second run, of 160 s on other machines, switched between four variants every 10 s. The cells are p50s of a branch in ms.

| | Unchanged | No held replies | No frame pacing | Neither |
|---|---|---|---|---|
| The acquire waits for its frame | 11.6 | 10.8 | 0 | 0 |
| To the leader and back | 11.7 | 12.5 | 30.1 | 27.8 |
| From its arrival to the applied entry | 12.0 | 11.9 | 23.5 | 26.5 |
| **From its arrival to its enlistment** | 20.6 | 21.6 | 44.1 | 56.0 |
| The held reply | 0.9 | 0.2 | 0.7 | 0.6 |
| Branch | 61.8 | 60.1 | 114.7 | 114.2 |

**The enlistment sets an acquire's time.** It takes a round trip to the home group's leader and then that group's replication, while the limit counts one round trip. [checkout-accounting.md](checkout-accounting.md) had found it off the critical path.

**The wait for a frame cannot simply be removed on these machines.** Without it, the coordinators' tunnels queue, and a branch takes almost twice as long.

## After each change

Each row is one run, and the rows ran on different machines. No run had a safety violation. The last column is the p50 from an acquire's arrival at the leader to its applied entry, and to its enlistment.

| Code | p50, p99 (ms) | Echo; limit (ms) | p50 over the limit | CPU per checkout (µs) | Applied; enlisted (ms) |
|---|---|---|---|---|---|
| 156da38d | 327, 959 | 6.65; 117 | 2.8 | 959 | 12.0; 20.6, in the second run |
| With the [early acceptance](../decisions/coordinator/early-acceptance.md) | 317, 667 | 9.2; 160 | 1.98 | 895 | 12.6; 15.0 |
| ac7df353: also [compact messages](../decisions/consensus/compact-messages.md), [input between turns](../decisions/runtime/serving-between-turns.md) and [fewer statements](../decisions/undo/sqlite-statements.md) | 202, 439 | 4.9; 87 | 2.33 | 872 | 5.7; 7.4 |
| c38a2f19: also [pacing by the path's delay](../decisions/runtime/path-delay.md), and fewer frames for the benchmark's branch calls, of which a part was not kept | 209, 368 | 6.15; 108 | 1.93 | 780 | 8.4; 10.3 |

**The two ratios below 2 do not meet the aim.** In those runs the host took 50 and 38% of one coordinator, which then led almost nothing. A third of the machines still timed their echo against it, which raised the limit.

These variants gained nothing at full size. Each alternated with the unchanged code in phases of 3 s, except the last.

| Variant | p50 on one load machine (ms) | Unchanged |
|---|---|---|
| Frames sent sooner, four settings | 284 to 324 | 262 |
| Frames at least 30 or 45 ms apart | 215, 233 | 200 |
| A node's turns 1.2 or 2.2 ms apart, for fewer packets between nodes | 181, 180 | 182 |
| With 1.2 ms: replies held for at most 2 ms; frames for at most 10 ms; both | 186; 177; 191 | 182 |
| Less inlining, for a shorter cold start; separate runs | 204 | 202 |

## After the speed work

Release 0.4 (56d60d96) and 82029cb1 alternated on the same machines, each with its own benchmark code. No run had a safety violation. **The p50 is 2.25 times the limit in the median run, and the aim of 2 is missed.**

**These runs had [pacing by the path's queue](../decisions/runtime/path-delay.md#why-it-was-removed), which was removed afterwards.** In alternating phases at this size, it had tied with the current rule.

| Seed | Code | p50 (ms) | p99 (ms) | Commit share | Echo; limit (ms) | p50 over the limit | CPU per checkout (µs) | Most that the host took of a machine |
|---|---|---|---|---|---|---|---|---|
| 248011 | 0.4 | 257 | 492 | 0.9999 | 6.1; 107 | 2.39 | 1,067 | 25% |
| | 82029cb1 | 188 | 358 | 0.9999 | 4.9; 87 | 2.16 | 957 | 39% |
| 248012 | 0.4 | 239 | 1,005 | 0.940 | 5.1; 90 | 2.64 | 1,060 | 46% |
| | 82029cb1 | 251 | **3,740** | **0.655** | 5.85; 103 | 2.44 | 882 | 48% |
| 248013 | 0.4 | 248 | 467 | 0.9999 | 6.15; 108 | 2.30 | 1,066 | 13% |
| | 82029cb1 | **215** | 388 | 0.9999 | 5.4; 95 | **2.25** | 929 | 25% |

The median p50 fell from 248 to 215 ms, and the ranges overlap. The ratio fell less than the p50, because the echo is lower too. The limit still counts 17 round trips; with the 13 of today's protocol, the ratios are 2.8, 3.2 and 2.9.

The tables are for the median run, with the seed 248013.

| ms | p50 | p90 | p99 | Limit |
|---|---|---|---|---|
| Begin | 24 | 35 | 49 | 11 |
| Branches | 164 | 222 | 286 | 67 |
| Commit | 32 | 44 | 58 | 17 |
| Checkout, whole run | 215 | | 388 | 95 |

| One branch, ms | Mean | p50 | p90 | p99 | Mean in the slowest 1% of branches | Limit |
|---|---|---|---|---|---|---|
| The call and its response | 6.0 | 4.7 | 10.2 | 25 | 17 | 5.4 |
| The service's and the client's queues | 0.9 | 0.2 | | | 4 | 0 |
| **The acquire waits for its frame** | 10.4 | 10.2 | 19.5 | 23 | 14 | 0 |
| To the leader and back | 7.9 | 6.9 | 12.1 | 24 | 21 | 5.4 |
| **In the leader** | 14.4 | 13.2 | 19.4 | 42 | 60 | 5.8 |
| Of that: until the entry is applied | 8.2 | 7.5 | 11.1 | 19 | 33 | 5.8 |
| Of that: until it is enlisted, at the same time | 11.0 | 9.9 | 15.4 | 36 | 39 | 5.8 |
| Of that: the held reply | 3.1 | 1.9 | 8.0 | 13 | 3 | 0 |
| After the grant | 1.1 | 0.7 | 2.2 | 7 | 5 | 0.2 |
| Branch | 40.7 | 38.7 | 54.4 | 92 | 121 | 16.8 |

| Share of all cores | Computing in the JVMs | Other, mostly the tunnel | Waiting for the disk | Taken by the host | Idle |
|---|---|---|---|---|---|
| Coordinators | 28% | 18% | 3% | 6% | 46% |
| Services | 35% | 10% | 1% | 10% | 46% |
| Load | 18% | 16% | 0% | 14% | 52% |

The slowest 1% of this run waited mostly in a leader, on both coordinators that led; the third, of which the host took 15%, led almost nothing. In the first 25 s, the three runs rolled back 3, 36 and 3% of their begun transactions, against 4, 16 and 10% for 0.4. The workload scripts 3%.

### The run that committed 0.655

One service machine served almost nothing from the 30th second on, and a third of the checkouts visit it. The host took 48% of it. Its JVM stopped for 5 to 12 s at a time, while the collector's threads ran mostly in the kernel.
The probable cause is a loop: the benchmark's service accepts any number of calls, those of one pause survive the next collection, and the heap grows into memory that the host supplies slowly. Release 0.4 lost 6% of its load
in the run before, with the same machine at 46%, but had no such pauses. This was not reproduced, so a part of the speed work in it is not excluded. That JVM also had up to 341 `quorate-resolve` threads.

## Faults at the full rate

Commit 82029cb1 and unchanged workload files, one run each. All ran on the same machines, and the last two rows are a pair. **No run had a safety violation, and every run missed its p99 and its commit share.**

| Workload | Code; seed | Commit share of all; of those that met a failover | Longest begin; outage (s) | Most that the host took of a machine |
|---|---|---|---|---|
| `mixed_faults --audit`, 13 faults | 82029cb1; 248021 | 0.85; 0.18 | 2.1; **130** | 42% |
| `failover_undecided --audit` | 82029cb1; 248022 | 0.83; 0.994 | 3.9; 1.0 | 65% |
| `deadlock_and_timeout_storm` | 82029cb1; 248023 | 0.94, and 0.065 of the contended orders | 2.4; 2.2 | 60% |
| `failover_undecided --audit` | 0.4; 248024 | 0.975; 0.78 | 1.2; 7.2 | 39% |
| `failover_undecided --audit` | 82029cb1; 248024 | 0.951; 0.99998 | 1.2; 0.2 | Not summarized |

In `mixed_faults`, the slowest service machine fell behind during the cold start, before the first fault, and served little until the 155th second. Its collector's threads ran for most of that time, as in the run that committed 0.655.
Afterwards the run carried its load through the remaining faults. **So two of the seven runs of 82029cb1 lost a service machine in this way, and none of the four of release 0.4.** [Later runs](failures-at-full-size-0.5.md) answer the questions 4 to 6, and show the same loop in release 0.4.

## What stands in the way

**Packets are scarce on these machines.** The wait for a frame and the held reply are 13.5 of a branch's 41 ms, and without them the p50 would be about 1.4 times the limit, by calculation. But 400 instances each have a connection of their own, and the coordinators' tunnels queue
as soon as frames leave sooner: every such variant above was slower or equal. A network with spare packets would not have these waits, and none was available at this size.

The rest is an enlistment that still takes 2.8 ms more than the entry, and the visits to busy threads. [remaining-rounds.md](../decisions/coordinator/remaining-rounds.md) says why the begin and the commit keep their rounds.
