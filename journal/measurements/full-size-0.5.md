# Where a checkout's time goes at full size

## Questions

One 32-core machine cannot run 40,000 SQLite checkouts per second beside three coordinators, and its loopback interface has no round trip.

1. **What does a branch wait for at full size?** On release 0.4 it took over three times its limit, and nobody traced it.
2. **After each big change: how far is the checkout's p50 from its limit?** The aim is a factor of two.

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
