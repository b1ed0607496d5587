# One batch level for every wait

Status: superseded by [Spending latency only where packets are scarce](latency-budget.md).

It supersedes the fixed limits of [wake-ups.md](wake-ups.md) and [frame-pacing.md](frame-pacing.md), which now apply at full load, and removes the [fastest quorum](../consensus/fastest-quorum.md).

Unless stated, figures are for `checkout.toml --participants memory` on a quiet 32-core virtual machine, over loopback with fsync. Node CPU is that of three replicas without the
compilers, in µs per checkout. Phases last 2 to 5 s within one warm run, so rows of one table compare and tables do not: the protocol changed between them.

## Problem

A begin at 300 checkouts/s took 3.6 ms, where a bare replicated, synced operation took 0.86 and etcd 1.66. A trace put 1.1 ms in the frame pacer, 0.4 in held replies and 0.6 in the turn limit.
The pacer took all response time above the connection's shortest for congestion, and a check without a sync could set that minimum.

**Roofline.** One sync of a preallocated file (0.37 ms), two loopback round trips and six wake-ups. `WaitFloor` measures exactly that in every benchmark: 0.44 to 0.73 ms on this machine, and up to 8 ms on a busy one.

## Options

| Option | Result |
|---|---|
| No turn limit or held replies, and a window of four frames | Halves the latency at 300/s. But with SQLite at 10,000/s the nodes' CPU rose from 515 to 892 µs: a thread that finishes a turn sooner only meets the next event alone, and a window never binds 400 quiet clients |
| A window of one frame | Not built. A client cannot tell one busy connection of an idle cluster from one of 900 connections of a busy one |
| Subtracting the leader's own time from the pacer's samples | Not built. It would stop batching on loopback, where packets cost CPU but never queue |
| A level from the requests in flight, or from utilization | Not built. Both rise with the waits that they cause, and an unpaced thread is 60% busy at 500/s |
| **A level from the node's request rate, which scales all three limits** | Chosen. Nothing waits up to 2,000 requests/s, and from 10,000 the behaviour is the one that was tuned on separate machines |

The thresholds are about 1,000 and 5,000 checkouts/s on three nodes. A leader omits the level at 100%, so a client paces a node of release 0.3 as before.

| Checkouts/s; medians of three alternating runs | Before: p50, p99 (ms); node CPU | With the level |
|---|---|---|
| 300 | 14.5, 25.6; 4,120 | 8.0, 19.8; 5,530 |
| 1,500 | 17.0, 25.2; 1,440 | 8.0, 14.0; 1,960 |
| 3,000 | 17.9, 27.8; 1,190 | 13.1, 20.5; 1,460 |
| 10,000 | 22.2, 34.8; 640 | 23.4, 37.0; 690 (both range from 605 to 695) |

So a light load costs up to 0.8 cores more in all, which are idle anyway.

## What each rule gains by itself

Medians of six runs, with the level in place.

| At 40,000/s | p50, p99 (ms) | Loop CPU | Load process CPU | Segments per checkout | Verdict |
|---|---|---|---|---|---|
| First and last phase, unchanged | 36, 57 and 34, 53 | 220 and 197 | 139 and 137 | 9.2 and 8.7 | The CPU drifts down during a run |
| Turns 0.2 ms apart | 25, 50 | 271 | 145 | 11.9 | A real trade. 0.5 ms stays, because services need those cores and a network those packets |
| Turns 1 ms apart | 53, 81 | 171 | 126 | 6.6 | |
| Four times the frame limit | 36, 60 | 217 | 137 | 9.0 | Already one frame in flight |
| No held replies | 35, 63 | 210 | 145 | 11.3 | Kept: a fifth fewer packets |
| No deferred acknowledgements | 36, 56 | 204 | 137 | 8.4 | Kept: 5% fewer segments at 300/s, and congestion reports use the same path |
| No batched apply on followers | 36, 53 | 209 | 136 | 8.4 | No gain here. Kept for [its gain at 70,000/s](../../measurements/coordinator-cpu.md), which I did not repeat |
| No fastest quorum | 34, 53 | 197 | 137 | 8.7 | **Deleted** |

| At 300/s, on one thread | p50, p99 (ms) | Node CPU | Segments | Verdict |
|---|---|---|---|---|
| Unchanged | 8.2, 17.3 | 5,500 | 84 | |
| Four threads | 8.6, 15.5 | 7,200 | 94 | No faster |
| No fastest quorum | 7.3, 12.0 | 5,850 | 105 | **Deleted** |
| The fastest quorum ends after 2 ms without a commit, not 10 | 8.0, 13.8 | 5,650 | 89 | |
| Deferred commands wait 8 ms from the first of them | 8.0, 14.0 | 5,200 | 85 | Within noise |
| Poll 0.1 ms before sleeping | 6.3, 13.5 | 8,100 | 92 | **Kept**, as `busy_poll`. Wake-ups fall from 43 to 21 per checkout |
| Poll 0.4 ms | 5.9, 18.9 | 10,450 | 98 | The tail is worse |

**I expected a turn interval to cost half its length per hop, 35 hops in all. It costs 38 times its length.** An event waits for the start of a turn, and its output for the end.
So under load, latency is hops times the turn period, and only the protocol can remove hops.

The fastest quorum was the tail at light load: it hid no stall of the selected follower for 10 to 20 ms. Without it, a committed entry also reaches its third replica at once.

## Result

The deletion and the polling together, against the level alone. Medians of three alternating runs, with the shorter protocol on both sides.

| | The level alone | With both |
|---|---|---|
| 300/s: begin, acquire and floor (ms) | 1.11, 1.23 and 0.52 | 0.95, 0.90 and 0.51 |
| Its checkout: p50, p99 (ms) | 8.1, 21.7 | 6.2, 13.0 |
| Its node CPU, before the nodes have shrunk to one thread | 5,770 | 11,570 |
| SQLite at 10,000/s: p50, p99 (ms) | 35.1, 63.7 | 31.6, 57.9; the worst run had 47.6, 137.6 |
| Its node CPU; services and load | 468; 1,143 | 463; 1,140 |

**A wait is 1.8 times the floor, and the target was 1.5.** The floor has one operation in flight. In a cluster an entry also waits for the sync in progress, and three logs share one disk.

**Not measured:** the 1 ms link at 40,000/s, whose runs exceeded my time limit, and separate machines. At full level the waits are unchanged, but between 1,000 and 5,000 checkouts/s a
node sends up to half as many packets again. Under heavy steal, holds of up to 20 ms on both sides seemed to amplify stalls; a lower cap was not tried.

## The nodes' CPU

The profile is flat. Shares of the loops at 10,000/s, and in overload:

| Part | 10,000/s | Overload |
|---|---|---|
| Kernel, mostly `send` | 29% | 18% |
| Netty | 10% | 7% |
| Protocol Buffers | 11% | 12% |
| Hash tables of the state | 10% | 18% |
| Signatures | 2% | 3% |

No Java method exceeds 5%. The roofline of about 40 µs needs flat state records and hand-written encodings together, and neither was built. At 100,000/s all twelve loops were busy at 110 µs.

Every sync used to make a turn flush all groups of its loop, and now flushes only the groups in it. Its gain was not measured alone. With 192 groups on one thread, ticks are still about a fifth of
the time, and most of the rest is entries and messages that hold one command each.

## The tail

| Guess | Result |
|---|---|
| 23 collector threads per node contend with the loops | Four gave the same pauses at 40,000/s: a median of 6 ms, a p90 of 11, and a maximum of 37 to 47 |
| Zero-filling a segment stalls the log's syncs | Buffered and direct steps of 64 KiB to 1 MiB did not differ from no filling, on a disk that others used too. Inconclusive |
