# Spending latency only where packets are scarce

Status: current.

It supersedes [one batch level for every wait](batch-level.md), and the signal of [shared threads](shared-threads.md).

Figures are for `checkout.toml` on a 32-core virtual machine, over loopback with fsync, unless stated. Variants are single phases of 2 or 3 s within one warm run, so rows of one table compare and
tables do not. The p99 of so short a phase depends on whether it met a collection. CPU is in µs per checkout: the loops of three nodes, and the services with the load.

## Problem

`--saturate` stopped at 9,300 checkouts/s with a p50 near 30 ms and half of the cores idle. From 5,000/s every wait had the length that was tuned on a network limited by packets.

**Roofline.** A checkout is seven consensus rounds in series. The floor of a round was 0.62 ms, and under load an entry also waits for half of the sync in progress. That makes about 6 ms.

## What each wait costs

| `memory`, no steal; p50, p99 (ms); nodes' loops; segments | 10,000/s | 20,000/s | 40,000/s |
|---|---|---|---|
| Before: held frames and replies, turns 0.5 ms apart, 4 threads | 18.1, 33; 510; 23 | 26.1, 45; 336; 16 | 29.9, 48; 200; 11 |
| Nothing held, turns 0.25 ms apart, 4 threads | 11.5, 19; 698; 31 | 13.5, 30; 456; 25 | 23.6, 52; 257; 19 |
| The same with 2 threads | 12.4, 19; 487; 26 | 17.6, 39; 287; 22 | 44.1, 86; 150; 15 |
| The same with 1 thread | 19.0, 32; 298; 23 | 57.4, 157; 153; 16 | |
| 2 threads, no pause | | 14.6, 28; 297; 23 | |
| 2 threads, turns 0.5 ms apart | | 21.1, 42; 258; 21 | |
| 2 threads, turns 0.25 ms apart, held frames and replies | | | 38.7, 75; 147; 8 |

| SQLite, no steal; p50, p99 (ms); nodes' loops; services and load | 10,000/s | 18,000/s |
|---|---|---|
| Before, with 2 and 4 threads | 30.6, 49; 469; 1,449 | 57.8, 173; 326; 958 |
| Nothing held, turns 0.25 ms apart, 4 threads | 22.2, 46; 702; 1,400 | 60.9, 262; 446; 985 |
| **The same with 2 threads** | **18.6, 32**; 563; 1,399 | **33.2, 70**; 320; 1,036 |
| The same with 1 thread | 48.5, 82; 302; 1,298 | 117.6, 188; 169; 983 |
| 2 threads, held frames and replies | | 42.7, 76; 246; 1,047 |

- **Holding saves the services no CPU.** An instance's connection has about one request in flight, so there is little to merge. It pays only once a node's threads are saturated.
- **Four threads were slower than two beside busy services.** They sleep between turns, and wake behind a running service loop: the run queues held 8 threads on average, against 2.4.
- **A shorter cap on the holds is the worst of both.** With 3 cores of steal at 40,000/s, caps of 1 ms for frames and 2 ms for replies gave 33 ms and 17 segments, against 31 ms and 18.5 without holds.

## The rule

| Option | Verdict |
|---|---|
| Higher thresholds for the request rate | Rejected: a network limited by packets needs the holds from 5,000/s, and loopback not at 40,000/s |
| A fixed budget per wait, as a cap on each hold | Rejected, see above |
| A controller that raises the level while the round trip exceeds its long-term minimum | Not built. It needs a minimum that survives route changes, and it would oscillate |
| **The request rate, times a ramp over the round trip from 0.5 to 2 ms** | Chosen |

The round trip between loops was 0.11 to 0.44 ms on loopback while the threads kept up, and 0.8 to 1.8 ms when one was saturated. So I expected one signal to cover distance, a queue in the network and a shortage of
processors, with negative feedback. Separate machines with a round trip of 2 ms or more keep the waits that were tuned on them.

**It missed the shortage of processors.** With four saturated threads per node, some ping of 16 still meets a short turn. So the level also rises between 25,000 and 40,000 requests/s per loop, which is 50,000 to 80,000
checkouts/s on three nodes. The thresholds come from this run, and were not measured in place.

| `memory`, no steal; p50, p99 (ms); segments | 40,000/s | 80,000/s | 140,000/s |
|---|---|---|---|
| By the round trip alone, which was at most 0.27 ms | 16.6, 31 and 15.3, 27; 18 | 28.9, 58; 12 | 76.6, 140; 5.5 |
| Full level | | 29.2, 48; 5.7 | 43.1, 74; 2.6 |

That run also has a change of the benchmark: ten load threads at 40,000/s. The earlier six were saturated, and the same rate then had a p50 of 24 to 35 ms in other runs.

## The thread count

Without held frames a thread is 90% busy long before it is slow, so utilization alone would select four threads from 10,000/s. The length of a turn now tells the cases apart.

| Mean turn (ms) | 0.19 | 0.22 | 0.34 | 0.35 | 0.41 | 1.0 | 1.1 | 2.1 |
|---|---|---|---|---|---|---|---|---|
| Utilization (%) | 76 | 88 | 90 | 93 | 94 | 95 | 96 | 96 |
| p50 over that with twice the threads | 1.1 | 0.8 | 1.3 | 1.5 | 0.5 | 1.9 | 2.6 | 3.3 |

A node doubles its threads at 0.7 ms. Halving them from a utilization of 46 to 66% gave turns of at most 0.41 ms, and from 77% of 1 ms, so it shrinks below 68%.

That time is processor time. By the wall clock, a thread that was preempted beside busy services also passed 0.7 ms. With 2.5 cores of steal at 18,000/s, the nodes then went from two threads to four, and the p50 from 70 or
89 ms to 156. With about 27 of 31 cores busy, eight threads waited in run queues, so a further thread only added to them. Scheduler slices of 0.3 ms, set with `sched_setattr` for the nodes and the load, changed nothing.

While frames are held, a saturated thread's turns stay short, because its clients send less often. The utilization of 85% from [shared threads](shared-threads.md) then decides, as before.

## Slow networks

**`checkout.toml` does not pass on a 1 ms link.** With `memory`, TLS and six link threads, under 0.6 cores of steal; p50, p99 (ms); segments:

| | 10,000/s | 20,000/s | 40,000/s |
|---|---|---|---|
| The rule, at a level of about 60% | 42, 76; 22 | 60, 88; 11 | 77, 115 and 69, 166; 4 and 6 |
| Nothing held | 38, 173; 24 | 181, 625; 19 | 365, 837; 13 |
| Level 15% | | | 61, 150; 14 |
| Level 100% | | 61, 105; 11 | 72, 133; 6 |
| No held replies | | | 94, 264; 9 |
| Turns 0.15 ms apart | | | 57, 98; 10 |

The floor of a wait was 3.0 ms there, and a checkout is about 16 round trips and seven syncs, or 22 ms. Without holds the emulated link collapses somewhere between 370,000 and 570,000 segments/s. With them a connection has
one frame in flight, so each wait takes 1.5 response times. A p99 of 50 ms needs a link that carries about 700,000 packets/s, or fewer connections.

On separate machines with a round trip of 2.6 ms, a begin took 21 ms. Its reply was held for the commits of its frame, which take two entries, and the next frame waited for that reply. Decisions now get a reply frame of their own.

| `memory`, 10,000/s at scale 0.25, 2.6 ms link, 14 cores; one value per phase | p50 (ms) | p99 (ms) | Segments |
|---|---|---|---|
| One reply frame per request frame, two threads | 116, 118 | 157, 160 | 4.7 |
| **Decisions answered apart** | 107, 108 | 147, 147 | 5.5 |
| The same two with one thread | 123, 110 against 110, 106 | 168, 149 against 153, 146 | 3.5 against 4.2 |
| Apart, and turns 0.25 ms apart | 102, 97 | 163, 144 | 7.6 |
| Apart, and frames at most 0.6 response times apart | 95, 93 | 136, 143 | 7.1 |
| The same with 0.35 | 79 | 105 | 11.0 |

The last two rows are the next step, and were not kept: this link had spare capacity. On the separate machines, before decisions were answered apart, a cap of 3 ms on the hold gained nothing.

I suspected BBR's pacing, which is the default on these machines. Its connections never left their start-up phase, and Reno gave the same p50 on a 2.6 ms link: 176 and 213 ms against 171 and 220, on a busy machine.

## Implied votes

A vote that the commit request implies waits up to 2 ms for the connection's next request. That saved 6 to 11% of the segments, and no measurable CPU. It lowered the p50 only with saturated threads: from 44 to 33 ms with
two threads at 40,000/s. A longer wait would merge more, but the last vote of a checkout would then follow its commit, and cost a message to the home group and back.

## A light load

| `memory`, 300/s, one thread per node; one value per phase | p50 of a checkout (ms) | Nodes' loops | Log threads | Sync, and the wait for its start (µs) |
|---|---|---|---|---|
| Unchanged: loops poll for 0.1 ms | 6.4, 6.2, 6.7 | 7,200 | 1,800 | 345, 185 |
| `busy_poll = false` | 7.7, 7.4 | 4,500 | 1,870 | 335, 175 |
| Commands that nobody awaits wait 8 ms | 6.8, 6.3 | 6,700 | 1,620 | 355, 175 |
| The log thread polls for 0.2 ms | 6.2 | 7,000 | 3,140 | 315, 160 |
| Both, and loops poll for 0.4 ms | 6.5 | 9,000 | 2,660 | 371, 234 |

**The log is busy 70% of the time at 300/s**, with 2,000 syncs per second, so an entry waits 0.18 ms for the sync in progress. The floor has one operation in flight and never does. That wait is 0.35 floors, and a begin
also includes the late wake-up of the benchmark's arrival thread. Two syncs in flight would remove it. They were not built, because recovery takes a damaged batch before an intact one for corruption.

Polling shortens a checkout by 15% for 0.27 cores per node, and stays.

**Sending from the caller's thread was not built.** In the Spring checkout at 180/s, on 14 cores of a busy machine, a trace gave these medians in µs:

| | Caller to client loop | Frame to reply | Client loop to caller | Nodes' cores |
|---|---|---|---|---|
| Unchanged | 62 | 1,570 | 58 | 1.5 |
| `busy_poll = false` | 64 | 1,570 | 58 | 1.1 |
| Loops poll for 0.6 ms | 62 | 1,240 | 57 | 2.5 |
| Log threads too | 60 | 1,940 | 63 | 2.9 |

I expected the client's hand-offs to be most of a wait. The first is 4% of it, and removing it needs a lock around every session and a TLS engine outside of Netty's loop. Polling for 0.1 ms gains nothing at this rate.

## A failover

`memory` on 14 cores of a busy machine, with the power loss of a leader; one run each. Neither had a safety violation, and every undecided transaction committed.

| Checkouts/s | p50 of the run (ms) | Longest begin (ms) | Longest outage (ms) | `failover_p99_ms` |
|---|---|---|---|---|
| 12,000 | 24 | 331 | 371 | 424 |
| 20,000, which saturated those cores | 240 | 1,620 | 852 | 1,595 |

In the second run the elections ended after 0.3 s, so the rest is probably the backlog. It was not traced, and no failover was measured at 40,000/s.
