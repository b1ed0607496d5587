# Admitting branches while phase two lags

Status: current.

**Problem.** Phase two has one connection, and new branches have all the others. On a saturated database its backlog grew without a bound, and nothing slowed the branches below 10 million commands.
[Two attempts to tune the window](phase-two-pacing.md) could not change that.

## Decision

`DrainController` measures the rate at which phase two finishes transactions, and `BacklogAdmission` admits a fraction of that rate. The backlog then shrinks whatever limits the database, and nothing has to measure its capacity.

| Rule | Reason |
|---|---|
| The limit starts after 5 s of lag | The slow start after a failover takes 2 s, and most backlogs end within the rest |
| At most 2/3 of the rate; less to finish within 120 s; at least 1/6 | `database_outage.toml` needs 20,000 finished transactions per second, and half of its 6,000 new ones |
| A request waits for its start time, and is refused behind 128 others | A fixed number of threads slows down without errors. Open-loop load sees a short queue: 32 ms at 4,000/s |
| A request without a lock wait is served at once, and delays later ones | Its sender may hold database locks |
| Failed batches and blocked orders limit nothing | Refusals would not help, and one failing action would close its resource |
| While branches wait, the window has no pause, and grows to twice a batch's fixed time, between 30 ms and 1 s | A batch is the arrivals plus the window. With a small window, fewer arrivals would lower the measured rate, and so the limit again |
| Commits' deletions get their share of the backlog's cost, between 1/8 and 1/2 | With undos first, no record was deleted until all were applied, and the count of commands rose meanwhile |

Nothing is logged, so no format changes. An unlimited resource pays one more map lookup and one comparison for each lock request.

## What failed

- **Only full batches counted as lag at first.** Batches grow with the arrivals up to 1,024 undos before any is full. With 100 connections on a PostgreSQL that had one processor, a backlog of 48,000 fell to 5,000,
  and then stayed between 3,000 and 9,000, with undos up to 2 s old. A batch of at least 2,048 units that takes 100 ms now counts too. A slow batch alone does not, since a database with slow commits would be limited for ever.
- **Letting new orders skip the backoff after a blocked batch.** Instances that block every order then took all first attempts, and `slowInstanceDrainsSteadyLoadBesideInstancesThatBlockEveryOrder` failed. Only a batch that first attempts have filled skips it now.
- **Refusing by the delay that 128 requests would have at the current rate.** When the rate rose, 27 requests from 100 threads were refused. The queue's length decides now.

Several batches in flight were not built. They cannot help SQLite, and on a saturated server they would only move the point at which the backlog grows.

## Measurements

Single runs on 8 cores of a machine with a load average of 50 to 70; one node, loopback, fsync. PostgreSQL has one processor and 100 connections in a closed loop, and a third of the transactions roll back.

| | Backlog after an outage of 15 s | Afterwards | Branches per second meanwhile | Refusals |
|---|---|---|---|---|
| Release 0.4, in the run that found the bug | 48,135 | 243,092 after 90 s | Not noted | 0 |
| With the limit | 46,483 | 965 after 55 s | 1,900 to 2,600 | 0 |

`database_outage.toml` ran once with each database, on all 32 cores of that machine; three nodes, loopback, fsync. Neither run had a safety violation or a duplicate delivery.

| Run | Load average | Backlog | Drain | Eligible transactions of that database that committed meanwhile | p99 then |
|---|---|---|---|---|---|
| Unchanged, `--scale 0.1`, SQLite | 50 to 85 | 3.38 million, falling from 5 s after the outage | 157 s | 0.69 | 577 ms |
| Only the ledger's fault, for 90 s; 1,500 ledger branches per second, `--scale 0.01`, PostgreSQL | 60 to 125 | 139,000 | 29 s | 0.84; the others were refused at their begin | 1,004 ms |

Both missed their p99s and the unrelated commit share, with 0.96 and 0.86. Most failures were refused begins, and after the warm-up only the ledger of the first run got `BACKLOG_FULL`.

At that scale a third of the wallets are unreachable, so 55% of the backlog are undos instead of 35%. The first 75 s applied 34,000 commands per second, and the rest, which were undos, 16,000.
The deletions ran ahead of their share, because a batch has at most 1,024 undos and its verifications return as arrivals. So batches took about 70 ms, which alone would miss the p99 of 100 ms.

In the first 20 s, three cold databases lagged and refused 1,440 branches. The benchmark ends its search for the peak backlog at the first refusal, so it reported 14,665. It now ignores the warm-up there, as in its other expectations.

## What remains

Callbacks that outlast their batch are reported as blocked, so a backlog of slow confirms limits no tries.
