# A frame interval that follows the queueing delay

Status: current.

**The interval was removed again, because it [raised the p99](frame-interval.md#result).** Commit 7ed0816c has it, with the longer wait of votes. Frames stay [clocked by replies](frame-pacing.md).

Figures are for `checkout.toml --participants memory --tls` with fsync, on a virtual machine, over `scripts/add-round-trip`. Variants are single phases of 2.5 or 3 s within one warm run, switched through a temporary file.
So rows of one table compare, and tables do not. "Segments" are TCP segments per checkout.

## Problem

At 40,000/s on a 1 ms link, the p99 was 115 to 166 ms and should be 50. On [separate machines](../../measurements/separate-machines-0.4.md), a begin took three times its floor. Nobody had measured where the time goes.

**Roofline.** A checkout has six waits, with 16 round trips and seven syncs in series: 21 ms on this link, and 26 ms with five branches. A node collects for 5 to 9 ms about every 1.3 s, and the load process every 2.5 s.
So a tenth of the checkouts meet a pause, and the p99 cannot be below about 35 ms.

## Where the time goes

Temporary timers followed each request, with a timestamp in every frame. Means in ms at 10,000/s and scale 0.25, on 10 cores. Each connection and each node thread has the same load there as at 40,000/s on 32 cores.

| Stage of one wait | Floor | One frame in flight | Frames 0.3 response times apart |
|---|---|---|---|
| The client's queue | 0 | 0.04 | 0.07 |
| **The request waits for its frame** | 0 | **3.59** | 0.91 |
| Socket, link and the wait for the node's turn | 0.5 | 1.04 | 1.27 |
| The node's request queue | 0 | 0.12 | 0.16 |
| Replication of an entry | 1.3 | 2.93 | 3.37 |
| Of that: the sync, and the wait for its start | 0.3 | 0.60 | 0.69 |
| Of that: a round trip between two loops | 1.0 | 2.22 | 2.57 |
| An acquire's enlistment, in addition | 0.7 | 1.75 | 2.19 |
| The reply waits for the others of its frame | 0 | 0.77 | 0.45 |
| Socket, link and the wait for the client's loop | 0.5 | 1.02 | 1.20 |
| A checkout: p50, p99; segments | 21 | 68, 109; 6.6 | 58, 92; 11.5 |

- **The hold fed on itself.** Its limit was twice the queueing delay times the requests per frame, and a longer hold puts more requests in a frame. So every busy connection ended at one frame in flight, and level 60 acted like level 100.
  That cost 22 ms of a checkout.
- **The next 20 ms are waits for busy threads.** A checkout visits a node's thread about 35 times. Each visit waits for the turn in progress, and then for the end of its own, at 0.25 to 0.3 ms per turn.
  The thread's profile is flat: a fifth is system calls, and no Java method exceeds 2%.
- Entries and deliveries between groups are pipelined, and never waited for a window.

## Options

R is the smoothed response time of a connection, and q is R minus its shortest one. Every variant sends at once if no reply is due.

| 40,000/s, 32 cores; p50, p99 (ms); segments | 1 ms, 10 link threads | 2.6 ms, 6 threads | 2.6 ms, 3 threads |
|---|---|---|---|
| One frame in flight | 76, 109 to 80, 113; 6.2 | 104, 143 to 113, 152; 3.6 | 100, 176 to 113, 319; 4.3 |
| 0.5 R apart | 76, 121; 8.5 | 100, 160; 6.7 | 113, 434; 6.3 |
| 0.3 R apart | 68, 113; 11.0 | 104, 451; 9.3 | 176, 573; 8.3 |
| 0.15 R apart | 72, 135; 12.7 | 113, 418; 11.7 | 1,344, 2,294; 9.3 |
| 1 ms or 2 ms apart, with 6 link threads | 143, 541 and 143, 934 | | |

**A fixed share of R was my first choice, and it fails on a full link.** It allows a constant number of frames in flight, so the queue grows until R is several intervals long. The interval must approach R as the queue grows, which q does.

| 10,000/s, 10 cores; p50, p99 (ms); segments | 1 ms | 1 ms, 7 µs more per packet | 2.6 ms | 2.6 ms, 14 µs more per packet |
|---|---|---|---|---|
| One frame in flight | 68, 100 and 54, 84; 7 | 58, 80 and 56, 80; 7.5 | 104, 143 and 113, 217; 4.3 | 117, 160 and 109, 143; 4.3 |
| 0.7 q times the level | 56, 96; 12 | 54, 92; 12.5 | 80, 109; 10.5 | |
| q times the level | 56, 117 and 46, 72; 12 | 52, 76 and 50, 76; 11.9 | 84, 113 and 96, 217; 7.8 | 109, 160 and 96, 135; 6.5 |
| **2 q² / R times the level** | 44, 76; 13.8 | 54, 88; 11.3 | 80, 109; 9.7 | 100, 152; 6.8 |

The second values of a cell are later phases, and the host's load changed in between. The last two rows do not differ beyond that noise. Both lower the p50 by up to a quarter, and were no worse on a link near its capacity.
**They cost packets and CPU:** 1.5 to 2.3 times the segments, and about 35 µs each in the nodes and in the clients. Where the batch level is 0, as with SQLite at 5,000/s on loopback, they change nothing.

I first committed the simpler one. But at a saturated loop, packets are the cost, and one frame in flight is right. Only the last row reaches that.

| Loopback without TLS, 20,000/s on one loop per node; three alternating phases | p50 (ms) | Segments | Cores of the nodes and the load |
|---|---|---|---|
| One frame in flight | 38, 34, 32 | 4.9, 5.5, 5.9 | 6.3, 6.2, 6.0 |
| q times the level | 30, 30, 34 | 7.2, 7.1, 6.6 | 6.4, 6.2, 6.1 |
| **2 q² / R times the level** | 32, 32, 34 | 6.3, 6.2, 6.0 | 6.3, 6.0, 6.1 |

An implied vote now waits for 2 ms plus q, instead of 2 ms. With nothing held, a limit of 10 ms cut the frames that carry only votes from 1.0 to 0.25 per checkout, and made 0.04 votes follow their outcome.
A request that joined such a vote used to wait for the vote's timer, which is now moved forward.

## Result

**Whole runs contradict the short phases: the p50 falls, but the p99 rises.** Three alternating pairs at 40,000/s on the 1 ms link, on 32 quiet cores with six link threads. Only the pacer differs, and no run had a safety violation.

| | p50 (ms) | p99 (ms) | A begin (ms) | Total CPU per checkout (µs) |
|---|---|---|---|---|
| One frame in flight | 61, 57, 57 | 120, 116, 111 | 6.7 | 424 |
| 2 q² / R times the level | 49, 49, 51 | 134, 171, 172 | 5.3 | 477 |

Both miss the 50 ms. The tail was not traced. The additional packets probably leave the link too little capacity to drain the queue after a pause, which a phase of 2.5 s rarely meets.
At 10,000/s on 10 busy cores, whole runs had a p50 of 71 against 73 ms, a p99 of 124 to 131 against 115 to 125 ms, and 8% more CPU.

## What gained nothing

| Attempt | Result |
|---|---|
| Follower slices of 4 KiB, one per turn | 58, 125 against 58, 92 ms. Slices are 6% of a thread's time, so they add only 0.02 ms to a visit |
| Turns 0.1 ms apart, or no pause | 4 ms less on 10 cores. At 40,000/s, two more cores and a worse p50 |
| No held replies | 2 to 8 ms less while the link has capacity. On a full one, 225 against 129 ms and 303 against 96, so they stay |
| BBR's pacing, suspected again | Every sampled connection was limited by the application, with pacing rates above 1 Gbit/s |

## The link emulator

It costs 9 to 12 µs per packet, of which 60% is the kernel's TCP input. Six threads therefore saturate near 480,000 segments/s, which is 12 per checkout at 40,000/s. This kernel has neither `netem` nor `fq`.

The kernel also spreads connections unevenly over the queues. With one frame in flight, the p99 was 104 to 369 ms with six threads, and 109 to 117 with ten. In two of six runs one node had no load, probably because a full queue made it look
[slow](../../../docs/internals/architecture.md#slow-nodes). A thread without work now delivers the overdue packets of other queues. With that, three whole runs had a p99 of 111 to 120 ms; its gain was not measured in alternating runs.

## A light load

| 300/s on loopback, 10 cores; medians in ms | |
|---|---|
| From the scheduled arrival to the client's loop | 0.21 |
| To the node, and back | 0.10 |
| Replication, of which the sync and the wait for its start are 0.46 | 0.59 |
| A begin; an acquire | 1.12; 0.88 |

The first row includes the late end of the generator's sleep, which the floor does not have. Below 500/s the generator now spins for the last 0.2 ms. That is a gain of the benchmark, not of the product.
A begin then took 0.84 and 0.89 ms instead of 1.06, and an acquire 0.86. The floor of those runs was 0.76 to 0.84 ms on a busy machine; a quiet one has had 0.51.

**Two syncs in flight were not built.** They would save the wait of about 0.15 ms. But on this disk, a sync took 0.24 ms alone, 0.31 with three in flight and 0.42 with six, so three nodes would lose most of that again.
