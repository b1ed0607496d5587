# The p99 that limits the rates

**Problem.** With SQLite at 20,000/s the p50 was 17 ms and the p99 60 to 200 ms, so `--saturate` stopped at 12,000/s. Four of the
failure workloads missed only a p99 bound.

Figures are single runs on 32-core virtual machines, over loopback with fsync on, unless stated. A list gives consecutive phases of
4 to 6 s in one run of `checkout.toml`. A run with over a core of host steal doubles or triples the p50, and is not evidence.

## One processor took every disk interrupt

| CPUs that the run may use | Threads as for | p99, ms |
|---|---|---|
| 0 to 31 | 32 cores | 59, 63, 104, 97, 92, 135; 107, 226, 179; and 87, 77, 82, 97, 117 |
| 0 to 23 | 24 cores | 48, 38, 38; and 51, 53, 68, 42 |
| 0 to 31 | 24 cores | 102, 143, 208 |
| 0 to 22 and 31, at 18,000/s | 24 cores | 157, 138, 148, 249, 267 |
| **0 to 30** | 32 cores | **32, 28, 26**; at 25,000/s 37, 36; at 30,000/s 62, 40 |

| Wrong guess | Evidence against it |
|---|---|
| Collection pauses | At most 8 ms in the coordinators and the services, and 13 ms in the load process |
| A stalled fsync or event loop | Sampling 26 threads every 3 ms found no stall over 12 ms |
| The checkpoint's last pass, which holds the database's connection | It takes 0 to 4 ms |
| TCP's 125 loss probes per second, or a convoy in the pool | Slow branches spent 77% of their time before the borrow, 23% in the loop's queue, and none in the pool |

Logging every branch over 25 ms with its thread settled it. The slow ones were all on one event loop at a time, for 0.3 to 0.8 s, and
then on another. `/proc` showed that loop on CPU 31 each time. The virtual disk has one queue, whose 24,000 completions per second
all run there. A loop that is 70% busy elsewhere is saturated on that CPU, so it never sleeps, and the scheduler, which places a thread
when it wakes, leaves it there. I had tried a run without CPU 31 before, and discarded it for its steal.

**Decision.** `ProcessSpawner` keeps a run's processes, Seata's servers too, off a processor that has over 90% of the block interrupts,
if the machine has at least 16. The server does not set its own affinity: on a machine of its own it has idle processors.

## A backlog drained too fast

`failover_backlog.toml --scale 0.25` allows 15 s for the drain and 100 ms of latency meanwhile. These are shortened runs on 23 cores.

| Pacing | Drain, s | p99 in the drain, ms |
|---|---|---|
| The credit doubles with every batch, up to 20 ms per batch | 0.9 | 251 |
| 50 ms between batches of at most 512 | 3.7 | 109 |
| The same with `PerMethodTrapLimit=0` | 3.9 | 83, and the usual p50 rose from 8 to 14 |
| **Pauses that fall from 100 ms to none in 2.5 s, and 10 ms per batch** | 3.0 | 126; the whole workload on 32 cores: **69** |

The first failure of a process's life invalidates compiled code in the coordinators, the services and the load: 130, 45 and 60
deoptimizations within two seconds, from Netty's `send` to the message switch. For 0.4 s every process is several times slower, and the drain used
to start in exactly that time. Forbidding the speculation costs too much when nothing fails. A fixed pause would take minutes for
the ten-minute outage.

## Snapshots every two seconds, and a heap that grew while a node was down

`failover_undecided.toml --participants memory`, with 450,000 open transactions on 23 cores, had a p99 of 97 ms.

- The log grew by 28 MB/s and was cut at twice the size of the snapshots, so every node wrote its whole state every 2.25 s. At eight
  times, the p99 of 94 of the 100 half seconds before the failure was under 45 ms. A restart replays up to four times as much, within the same 512 MiB.
- After the failure the survivors kept 32 MiB of entries per group for the dead node. The old generation grew by 700 MB, whose first touch
  made pauses of 20 to 40 ms. A silent follower now holds only as many bytes as a snapshot has: the peak RSS fell from 2.7 to 1.4 GiB.

My first version released everything once the limit was passed. `ForcedRecoveryTest` failed: a returning replica exposes a restored majority
only while the leader retains an entry that it contradicts. The limit is now a sliding window. It is 4 MiB at least where it was 32, so
that detection has a shorter reach; clients and databases expose such a majority at their first request.

## The collector and huge pages

| Coordinator setting | Measured | Verdict |
|---|---|---|
| `MaxTenuringThreshold=1` | Mean pause 7.1 ms instead of 9.9 under 300,000 open transactions | Kept |
| That and huge pages, `memory`, two alternating pairs without steal | p50 at 210,000/s: 35.7 and 35.6 ms instead of 39.4 and 41.6; p99 61 and 62 instead of 67 and 74. Applying fell from 23.9% of the loops to 21.4% | Kept. They had been dropped when the heap still grew after every stall |
| A young generation of 768 MB instead of 256, three pairs of `memory` runs | p99 at 150,000/s: 44, 48 and 42 ms instead of 48, 46 and 50. At 180,000/s: 62, 52 and 50 instead of 62, 62 and 77 | 640 MB is kept, and costs 0.55 GiB of RSS |
| Generational Shenandoah | Pauses under 6 ms, but it cycles through the whole heap: 2.6 GiB, and a p50 of 118 ms in a run with 4 cores of steal | Not pursued |

## What did not move the `memory` latency

At 180,000/s the p50 is 30 to 32 ms and the p99 51 to 54. Each of these stayed within the difference between two equal phases:

- 60% or 150% of the interval between a client's frames, and no sleep or twice the sleep between its turns.
- Writing an eighth, a sixteenth or all of the waiting clients per turn.
- One delivery in flight between two groups instead of eight.
- 16 load threads. Nine groups with 18 load threads were worse, at 51 to 68 ms.
- Filling new log segments in 32 KiB writes, so that an fsync visits a smaller folio: 184 to 226 µs per sync against 198 to 221.

The loops batch by themselves: a wait that is removed in one place returns as more packets in another. At 120,000/s the machine sends 700,000
data packets per second, and sending and receiving are 42% of the coordinators' loops and 37% of the load's.

I also blamed the write-back of the history for single slow phases, and synced it in steps (be3ab20). These machines expire dirty pages
after ten minutes, so that was not the cause, and the change is removed.
