# Page faults inside collection pauses

Status: current.

Figures are for `checkout.toml` on 32-core virtual machines, over loopback with fsync, with G1 and the default heap.

## Problem

Young collections of the nodes took up to 40 ms, and every checkout waits for all three nodes. Earlier trials of the number of collector threads changed nothing.

| Run | Pauses: p50, p90, maximum (ms) | The slowest: copying (ms); user and system time (ms) |
|---|---|---|
| SQLite at 18,000/s, the first run on a new machine | 19, 32, 42 | 26 to 33; 20 and 100 |
| `memory` at 40,000/s, the next run on that machine | 7.7, 11, 16 | 2; 20 and 0 to 10 |

Both copied about 10 MB and promoted 2 to 4 MB per collection. **The difference is system time.** Promotion takes regions that the process has never touched, and in the first run the machine had not touched
them either, so the host had to supply each page. The old generation grows for about eight minutes before its first marking cycle, so this lasts far beyond any warm-up.

## Options

| Option | Verdict |
|---|---|
| `-XX:+AlwaysPreTouch` | Rejected: every node would touch 2.4 GB at each start, and [pause for seconds](../../measurements/coordinator-cpu.md) if a larger heap grows |
| A concurrent collector | Not tried again. Shenandoah [cycled through the whole heap](../../measurements/latency-tail.md), and so touched all of it. ZGC has no compressed references, on which the memory budget relies |
| `MADV_POPULATE_WRITE` on the heap | Rejected: Java does not tell the heap's address |
| **A thread that allocates and drops arrays of one region** | Chosen. G1 places them where it will promote next, and frees them in the next young collection |

`HeapPreToucher` keeps 1/32 to 1/16 of the heap touched ahead of the old generation, which costs up to 150 MB of resident memory. It starts after the first collection, so an idle node pays nothing.

## Result

One run with SQLite at 18,000/s, the first on a new machine, in which one of the three nodes had no such thread. Each node collected six times in the measured phases.

| Node | Pauses: p50, maximum (ms) | Mean system time (ms) |
|---|---|---|
| Without the thread | 17.8, 28.1 | 43 |
| With it | 6.8, 9.9 and 5.8, 11.0 | 2 and 5 |

With `memory` at 40,000 to 140,000/s, pauses still have a p50 of 8 or 9 ms and a maximum of 17 to 27, with little system time. The first pass through the young generation also meets new pages, in the event loops.
