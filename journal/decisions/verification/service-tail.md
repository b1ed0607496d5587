# What a SQLite branch waits for on one machine

Status: current.

**Every change here but [the last](#receipts) is to the benchmark, not to the product.** None changes a workload, a statement or a check.

Figures are for `checkout.toml` with SQLite on 32-core virtual machines, over loopback, with the coordinators' fsync on and `synchronous=NORMAL`. No run had a safety violation.
A temporary build timed each stage of every checkout. Variants are phases of 3.3 s that alternate within one warm run, so each value is one phase, and only neighbors compare.
The tracing costs some CPU and lengthens collections.

## Problem

`--saturate` stopped at 18,500/s with a p50 of 31 ms. Nobody had split a branch's time, or that of the slowest 1% of the checkouts.

## Where the time goes

Means in ms, summed over a checkout's four branches. "Typical" is the checkouts from the 40th to the 60th percentile. Both phases had no steal.

| Stage | 24,000/s before: typical | slowest 1% | 22,000/s after the first two changes: typical | slowest 1% |
|---|---|---|---|---|
| From the scheduled arrival to the begin | 0.4 | 0.3 | 0.3 | 0.2 |
| Begin | 3.9 | 4.8 | 3.3 | 4.4 |
| The call reaches the service | 1.5 | 1.9 | 1.8 | 2.1 |
| It waits for its loop | 4.4 | 16.4 | 1.4 | 9.1 |
| The wrapper, until the acquire | 0.1 | 0.1 | 0.1 | 0.1 |
| The acquire waits for its frame, mostly behind other tasks | 0.9 | 3.1 | 0.6 | 2.7 |
| From that frame until the loop reads the grant | 23.4 | 51.5 | 15.2 | 36.6 |
| The granted branch waits for its loop | 4.7 | 17.4 | 1.2 | 9.4 |
| The pool and the SQL | 0.5 | 25.1 | 0.3 | 0.9 |
| The response reaches the load | 2.3 | 3.1 | 2.0 | 2.3 |
| Commit | 6.0 | 6.8 | 4.9 | 6.1 |
| p50; p99 | 48 | 103 | 31 | 64 |
| The service loops' CPU per checkout (µs); the busiest one's utilization | 680 | 95% | 607 | 77% |

The second run also has a cheaper wrapper. Its other threads took 333 µs in the nodes' loops, 25 in the rest of the nodes, 43 in the rest of the services and 88 in the load.

- **Six waits for the coordinators are three quarters of the typical checkout.** The client's mailbox and the hand-off to the virtual thread do not show.
- **The slowest 1% wait in the queues that follow a pause.** Each node collects every 4 s for 6 to 10 ms, and the services every 3 s. A loop that is 77% busy needs three times the pause to catch up.
- **The client library is 19% of the service loops,** in a profile on 10 cores: 9 in `send`, 4 in `recv` and `epoll`, and 6 in its Java code, where no method has over 0.6.
  With the protocol's classes, it allocates 17 of the services' 71 KB per checkout, and no site has over 1 KB. I expected its hand-offs and timers to matter, and found nothing there to remove.

## Changes

### A waiter for a connection runs next

The checkpointer borrows a database's only connection for 2 to 5 ms, and branches queue in the pool meanwhile. The pool then unparked the first of them, which went to the tail of its loop's queue, and later branches of its instance queued behind it.
So an instance served about one branch per pass through that queue; I inferred that from the code and the trace. A pass often takes longer than the time between its branches, and the convoy then lasted for hundreds of milliseconds.

`EventLoopThreads` now runs a thread next if anything but the loop's own code has unparked it. My first version did so only for threads of the same loop, which left the checkpointer's own hand-off at the tail.

| 22,000/s; six pairs of phases in two runs, with 0.4 to 5.5 cores of steal | Without | With |
|---|---|---|
| The pool and the SQL in the slowest 1% (ms) | 188, 184, 117, 163, 70, 242 | 48, 3, 12, 55, 8, 76 |
| p99 (ms) | 352, 224, 196, 272, 256, 240 | 330, 148, 149, 199, 206, 234 |

### Loops are balanced by cost

After its grant, an insert takes 80 µs, an update 101 to 107, and a stock branch of one or two rows 108. The assignment counted branches, so 12 of 18 loops had seven databases of any kind.
It now weighs them and swaps pairs. The busiest loop was about 5% above the mean before, and is 2 to 6% above it now, typically 4. The estimate gives 1.3%, so most of the rest is the processors' unequal speed or a cost that it lacks.

### The coordinators' loops have their own processors

This kernel let threads wait for a processor while six were idle. A checkout visits a node's loop about 35 times, so their waits count most.

| 22,000/s; five pairs of phases in three runs without steal | All threads float | Nine processors for the nodes' loops alone |
|---|---|---|
| The loops' time in run queues, per checkout (µs) | 38, 38, 39, 53, 52 | 0 |
| Four acquires (ms) | 17.7, 15.2, 16.8, 16.2, 16.6 | 14.1, 11.6, 14.0, 12.4, 12.4 |
| p50 (ms) | 35.8, 31.3, 34.5, 32.7, 33.6 | 31.5, 25.6, 31.4, 29.4, 29.1 |
| p99 (ms) | 163, 64, 62, 60, 72 | 89, 48, 66, 59, 53 |

Those phases pinned each loop. One in which the nine loops shared the nine processors had 27.7 and 49 ms. The nodes' collections took longer in them, because their other threads could not use those processors.
**The benchmark therefore only keeps the services and the load off nine processors, and lets the nodes float. That form was not timed by itself.**

### Shorter pauses, and fewer call frames

| Change | Before | After |
|---|---|---|
| 12 collector threads for 18 service loops, not 6. A pause copies a few megabytes, and waits for cache misses | Pauses of 9 to 11 ms, in one run with steal | 5 to 8 ms in three runs; 16 threads were no better |
| Call frames are 0.5 ms apart at this rate, not 0.2 ms. CPU of the call threads, the checkpoints and the load, in three pairs (µs) | 134, 126, 139 | 118, 119, 122 |
| The p50 of those pairs (ms) | 59, 75, 47 | 59, 59, 39 |

### One connection between two machines

At full size, a load machine sent 55,000 to 71,000 segments per second, nearly as many as a coordinator. By calculation most were branch calls: it had two connections to each service machine, and each paced its own frames.
It now has one, unless a thread would be left without any. So a run on one machine is unchanged.

| Calls alone, 5,300/s to each of two servers over a 2.2 ms link; alternating phases of 4 s on a busy machine | Two connections | One |
|---|---|---|
| Segments per call | 0.94, 0.98, 1.02 | 0.48, 0.53, 0.54, 0.49 |
| p50 without the server's delay (ms) | 5.4, 4.5, 4.5 | 4.7, 4.6, 3.9, 4.9 |

Its effect on a checkout at full size was not measured by itself.

### Receipts

The client parsed each receipt with a regular expression, which took 4% of the load's call thread and allocated 1.5 of the load's 8.6 KB per checkout. The usual receipt now allocates nothing, which `CallReceiptsTest` pins.
That is about 2 µs of a checkout's 1,090, so no run can show it.

## What stands in the way of 27,750/s

A checkout costs 1,090 µs at 22,000/s, and 980 at 26,000/s, where batches are larger. That is 25.5 of 31 processors, at a p50 of 36 to 44 ms and a p99 of 63 ms or more.
A p99 of 50 ms needed a p50 below 28 ms in every phase. The service loops are 57% of the CPU, and 70% of that is SQLite and the wrapper. All threads that only relay calls or generate load are 11%.

## Tried without a gain

| Variant | Result |
|---|---|
| New branches and their acquires run before granted ones (shortest job first) | The wait before the acquire fell from 4.4 to 1 ms, and the p50 rose from 48 to 111 ms. The loop then read its sockets only when no task was left |
| Each service loop on its own processor, with or without the nodes' loops | Their queues shrink, but the call threads, the log writers and the collectors then share four processors. The p99 was 57 to 211 ms, against 48 to 89 |
| An idle service loop polls for 0.3 ms | 5 to 16% more CPU, and no shorter branch |
| The load's client loops send the branch calls themselves | 82 µs against 79 |
| 15 service loops and four per node; 20 service loops | A p50 of 170 ms at 24,000/s; the same latency as with 18 |
| `-XX:+UseCondCardMark`. I expected the loops to contend for the card table | 666 and 659 µs against 656 and 633. Processes with one loop were no cheaper either |
| `-XX:+UseSystemMemoryBarrier`, `-XX:+ZeroTLAB` with 32 KiB buffers, `prefetchw` for allocations, huge pages for `malloc` | Four service processes ran side by side on 10 cores, each with other options. The first run showed 4% for each. The second showed that its control had the costlier databases, and no gain |
| A young generation of 700 MB per loop, not 320 | It removes 5 of about 39 pauses in 32 s, for 7 GB. Not kept |
| Implied votes wait for 12 ms, not 2 | One segment less per checkout, and a p50 that was 5 to 15% lower in four pairs while the host was getting quieter. A fifth pair lost, during a compilation. It needs whole runs |
