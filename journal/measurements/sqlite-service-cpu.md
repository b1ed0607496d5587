# The services' CPU with SQLite

This continues [peak-rate.md](peak-rate.md) for everything but the coordinators. **The services did not reach the 500 µs per checkout that 30,000 checkouts/s need at a p99 of 50 ms.**
All runs are over loopback, with the coordinators' fsync on and `synchronous=NORMAL`. A figure is one run unless it says otherwise.

## Floor

One thread, six databases, three instances each, and a stub coordinator that grants after a yield. Half of the branches insert and half update, and 3% are undone. The machine was busy.

| | µs per branch | Bytes allocated |
|---|---|---|
| Hand-written: begin, before image, write, undo insert, commit, and a later deletion | 27 | 1,400 |
| The wrapper, with phase two, before these changes | 86 | 20,300 |
| The same code in the benchmark, with its client and sockets, at 18,000 checkouts/s on 32 cores | 195 | |
| The same while its loops have queues of tens of milliseconds | 120 | |

So the SQL of a checkout has a floor of 110 µs. **The cost of a branch depends more on the size of its loop's batches than on any line of code:** the loops used 14 to 15 cores both at 18,000/s
and at 30,000/s. A larger batch shares system calls and finds the code in the caches, and the latency bound forbids it.

A profile at 6,000/s and scale 0.4 had 805 µs per checkout in the services and 170 in the load process.

| Part of the services | Share |
|---|---|
| SQLite with its system calls. The commit is 12, and the schema version 5.6 with its Java code | 39% |
| The wrapper's Java code, in which no method has over 1% | 20% |
| Sockets and wake-ups, with Netty | 24% |
| Client and protocol code | 12% |
| Phase two, contained in the rows above | 9% |

The profile blames stalls on arbitrary inlined methods, such as a stream's sink that never ran. Only whole subtrees can be trusted.

## Changes of the product

The stub's variants ran at the same time on one core, which gives them the same noise.

| Change | Gain |
|---|---|
| The schema version by three plain statements. A table-valued pragma compiles its statement at each execution | 7.3 to 2.7 µs per branch in a loop of JDBC calls with cold caches. An earlier warm loop had shown none |
| With it: a hash map in place of Caffeine for plans, fields for the declarations, a list for a context's attachments | All together 105 to 99 µs in the stub; not separated |
| The checkpoint's statements from the cache, and no `RETURNING` in the deletion | Preparing them was 2.5% of the stub's profile; not timed by itself |
| [Combined undos](../decisions/undo/combined-undos.md) | 10% of phase two in a backlog; none at the peak rate, whose batches have one or two undos |

## Changes of the benchmark itself

They change no workload and no check.

| Change | Gain |
|---|---|
| Compressed references. `MaxRAMPercentage=40` had turned them off on a machine with 128 GB | 24,300 to 18,700 bytes per branch; no CPU on one thread |
| The parallel collector | 99 to 93, and 91 to 86 µs |
| Young generations that last three seconds or more, and fewer collector threads | Not separated. Before, each process paused about once a second, for a median of 10 to 15 ms |
| Call frames are paced from 10,000 messages/s, and 24 loops replace 20 | At 18,000/s, the call threads and the load fell from 173 to 148 µs. The p50 fell from 53 to 38 ms, but the first run had 1.5 cores of steal |
| Each loop gets the same mix of services; no registry of virtual threads | Not measured |

The initiator still uses an ordinary begin. A deferred one saves a wait only if the initiator's own process runs the first branch, and the workloads' load processes run none.

## Tried without a gain

Placement was switched between phases of 5 s in one run with 18 loops on 32 cores. The host took 0.1 to 5.8 cores in those phases, which decides more than the variant does.

| Variant | Result |
|---|---|
| One core for each loop, and the others for all other threads | 621 to 602 µs on 14 cores, in four pairs of phases. At 20,000/s the p50 was 114 and 78 ms, against 358 and 74. It sustained 28,000/s at a p50 of 192 ms, where floating threads failed at 24,000/s. So it helps only beyond the latency bound |
| `SCHED_IDLE` for the loops, so that a node's thread always finds a processor | The p50 at 20,000/s was 189 to 1,206 ms. The loops waited for 3 to 6 cores while 9 were idle |
| 1 ms between a loop's turns | About 740 to 700 µs. Its phase without steal had a p50 of 38 ms and a p99 of 62 at 20,000/s, with a node's thread 97% busy. There is no such phase without it |
| The checkpoint as a subquery of the undo insert | 0.3 µs per branch |
| Turning off the driver's autocommit check | 0.6 µs. It needs the driver's classes, and its `explicitReadOnly` mode would then commit by itself |
| Computing an insert's image from its parameters, instead of `RETURNING` | 79.3 to 78.9 µs in the stub, the means of two runs each |
| Pages of 2 KiB | 3 µs per branch, for more bytes on the disk that the coordinators sync to |
| Huge pages for `malloc`; a longer allocation prefetch; less inlining; no loop unrolling | 1% to 7% slower |

## What remains, by estimate

| Option | Gain |
|---|---|
| A separate short path for a single keyed write in autocommit mode | 12% of the services, and a second copy of the wrapper's rules |
| Holding undos that nobody waits for, to share their three commits and their leader check | 3% of the services, and some of the nodes' work |
| Skipping `PRAGMA foreign_keys` in a schema without foreign keys | 2%, for few real schemas |
