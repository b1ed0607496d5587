# CPU per checkout in the coordinator

**Roofline.** A four-branch checkout is 19 commands (begin, 4 acquires, 4 syncs, 4 votes, decide, 4 resolves, forget) and
505 bytes of log, applied on three replicas: 57 applications. At two cache misses of 100 ns each, that is 11 µs. The
leader handles 10 client requests and 12 commands between groups. With 10 or more requests per packet, the kernel adds
about 15 µs. So about 30 µs is reachable, and the first saturated runs took 85 to 119 µs.

**Profile** at 30,000/s on saturated loops: applying entries 26%, socket writes 12%, JIT compilers 12% (40 s after the
start), Protocol Buffers parsing 8%, log 6%, collector 6%. It is flat below that.

To see the logic alone, leaders and followers of three groups ran on one thread with no I/O, old and new side by side on a
busy machine.

| Step | CPU per checkout | Allocation | Log |
|---|---|---|---|
| A message per command, an object per member | 25.6 to 31.6 µs | 18.2 KB | 518 B |
| Sync, vote, resolve and acquire as words in a `bytes` field | Within noise of the above | 14.3 KB | 515 B |
| And members in one `long` array, smaller initial tables, no copy of keys that are all new | 18.9 to 19.9 µs | 13.7 KB | 505 B |

**The wrong guess** was allocation. Message objects and their builders were half of it, yet removing them gained no
measurable time (that step was measured with 12 groups on the thread: 26 to 36 µs against 30 to 38). The time goes to cache
misses in hash tables and the records behind them. On a saturated node one lookup of a transaction took about 330 ns, and
those lookups were 27% of the process. The cost also feeds back: higher latency means more transactions in flight, a larger
working set and slower lookups.

| JVM setting (8 cores, 30,000/s, single runs) | Default | With it | Verdict |
|---|---|---|---|
| A 64 MB young generation | 103 µs | 91 µs | Not adopted: on 32 cores, 128 MB gave 80 against 87 µs but twice the p99 |
| Parallel collector, 256 MB young | 112 µs, p99 1,424 ms | 104 µs, p99 245 ms | Not adopted: a full collection under a backlog of millions would cause elections |
| Less inlining, for a faster warm-up | 123 µs | 115 µs | Within noise |

## What the machine charges for memory

A pointer chase takes 20 ns within 2 MB and 180 to 210 ns from 8 MB up, so there is no usable third-level cache, and a turn's
socket work evicts most of the second. Touching new memory costs 4 µs per KiB with huge pages, or 8 ms for one page.

| Change | Setting (24 cores, `memory`, single runs) | Without | With |
|---|---|---|---|
| Followers apply every 5 to 20 ms instead of every turn | 70,000/s | p50 40 ms | 16 to 23 ms |
| A ring of transactions that change in place, copied only after a snapshot | Not measured alone. With the row above, share of the loops' time in applying | 27% at 100,000/s | 10% at 70,000/s |
| No leak detection in Netty | Profile | 2% of the loops | 0 |
| `GCTimeRatio=2`, 256 MB young generation | Steps from 60,000 to 130,000/s | Collapse in 3 of 5 runs, 2.5 GiB | Collapse at 160,000/s, 1.4 GiB |
| And no huge pages | The same | | No collapse, 0.57 GiB |
| `AlwaysPreTouch` on a heap that can grow | Load process | | A 6.7 s pause |
| `PerMethodTrapLimit=0`, so that a first overload deoptimizes nothing | 100,000/s, then 160,000/s | p50 45 ms; compilers 3.4 cores | p50 87 ms; 0.3 cores. Dropped |

A follower's batch works because a transaction's eight commands then hit the same cache lines. The collapse was G1
answering a short stall by growing the heap, whose first touch was a longer stall. `MinHeapFreeRatio=60` followed because
with 340,000 open transactions the heap stayed at 530 MB and every collection was a mixed one; its effect on latency was
below that run's noise.

**Where the time is now.** At 70,000/s the kernel's send and receive are 52% of the loops, and applying is 10%. Near
saturation applying is 37% again, because latency lengthens each record's stay. A flat table for participations would
remove two of the four dependent misses of a resolve, an estimated 4%, and was not worth a hash table of our own.
