# What a node's turn costs, and what its collector does

The method is that of [serving-between-turns.md](../decisions/runtime/serving-between-turns.md). **None of these trials changed the product.**

## Turns and threads

Three nodes cost about 330 µs per checkout near the SQLite peak, and 60 in large batches. I expected most of the difference to be a fixed cost of turns, entries and syncs. It is about half.

| SQLite at 23,000/s, 32 cores, before the services left cores to the nodes | Turns/s per node | Loops' CPU (µs) | p50, p99 (ms) |
|---|---|---|---|
| Four loops on two threads | 4,500 | 254 | 30, 47 |
| On three threads | 9,800 | 327 | 33, 55 |
| On four threads | 15,800 | 389 | 38, 99 |
| On four threads, with turns 0.5 ms apart and a park | 8,100 | 308 | 35, 60 |
| Three loops, which is the benchmark's setting; another run | 10,700 | 333 | 27, 49 |

All but the fourth row have the wait in `epoll`. **A turn costs about 90 µs, and the remaining 200 µs per checkout do not depend on turns.** The log threads add 22 µs. All groups of a node already share each write and sync, and
a busy group sends no message without entries or progress.

With idle cores the order is the reverse: on the 1 ms link at 40,000/s, two threads had a p50 of 56 ms at 144 µs, and four had 45 ms at 275 µs.

Twelve groups give a node four leaders, so one of three loops has two, and about 45% of the work. By these figures, that thread's turns pass 0.6 ms at 28,000/s. Nine groups would be even; they were not measured.

Entries and messages between groups are not the cost either. On 10 cores, three groups instead of twelve had a quarter of the entries and a fifth of the messages, at 208 instead of 220 to 236 µs, in separate runs.

| Part of a loop, with SQLite at scale 0.25 | Share |
|---|---|
| The kernel, of which two thirds are `send` | 32% |
| The coordinator | 21% |
| The server's loop and routing, and Raft | 12% |
| Protocol Buffers and the protocol's classes | 9% |
| Collections | 8% |
| Netty | 7% |

No Java method has 1% of the samples. Methods that only read a few fields are among the largest, so I take most of it for cache misses. These machines have no hardware counters to confirm that.

## JVM options

One node of three had the option, at scale 0.25. Equal nodes keep their ratio of CPU within about 1% between runs.

| Option | That node's loop |
|---|---|
| `-XX:+ZeroTLAB` with buffers of 64 KiB, so that allocation meets no cache miss | No change |
| Allocation prefetches four lines, 512 bytes ahead | No change, in a run without a control |
| Less inlining and no loop unrolling, for smaller code | 2% more CPU |
| Generational Shenandoah | 9% more CPU; 18 of 20 pauses were at most 0.4 ms |

## Collections

| `memory` on loopback at 40,000/s, 32 cores; single runs | p50, p99, p99.9 (ms) | Nodes' CPU (µs) | RSS (GiB) |
|---|---|---|---|
| G1 | 12.1, 22.9, 29.1 | 313 | 1.1 |
| Generational Shenandoah | 12.8, 24.8, 33.8 | 321 | 2.5 |

**Removing the nodes' pauses did not lower the p99,** so G1 stays. ZGC was not measured, because the memory budget relies on compressed references. Compact object headers were on already.

A pause of 4.5 ms at 10,000/s copied 4 MB in 1.4 ms, and the rest was roots and bookkeeping. So less surviving data would gain little.

| 22 pauses of one node each, beside SQLite services on 10 busy cores | Median, maximum (ms) |
|---|---|
| Six collector threads | 5.4, 19 |
| Two | 4.4, 9 |
| Six, with regions of 8 MiB, serial reference processing and no survivor space | 5.7, 19 |

Fewer threads may help a node that shares its processors. The default stays, because a backlog needs them all. A young generation of twice the size would halve the number of pauses for 0.6 GiB of resident memory, and was not tried.
