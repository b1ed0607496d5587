# Prefetching a batch's records

Status: current.

**Problem.** A transaction's next command arrives milliseconds after the last, and a thread allocates and copies a megabyte in that time, which is its second-level cache. So nearly every record is a cache miss.

| Working set on the test machine | A load that depends on the previous one | Independent loads in a loop |
|---|---|---|
| 256 KiB | 5 ns | 3 ns |
| 2 MiB | 16 ns | 3 ns |
| 8 MiB or more | 150 to 165 ns | 18 to 20 ns |

The processor overlaps eight misses, but only within a few hundred instructions, and a command is longer than that.

## Design

Java has no prefetch instruction. So before a batch is handled, short loops read one word of each record and add them up, and the sum is stored so that the compiler keeps the loads. A chain of lookups gets one loop per link.
The loops change no state, so a wrong or missing prefetch costs only time.

| Batch | Loads | Gain at 150,000/s | At 9,000/s |
|---|---|---|---|
| A log entry (`EntryPrefetcher`) | Transactions, slots and lock entries | 6% | None |
| A request frame, a delivery, an acknowledgement, and an entry's callbacks | The leader's branches, requests and sessions | 17% | None |

The second row was measured together with smaller changes of the leader, which [the measurements](../../measurements/state-machine-cpu.md#second-round) list. At a low rate a batch has one or two commands, so nothing can overlap.

## Rejected

| Option | Result |
|---|---|
| `-XX:AllocatePrefetchStyle=0` or `-XX:AllocatePrefetchInstr=3` | 3 to 5% faster in two runs each, which is within the noise between processes, and specific to the processor |
| A young generation of 12 MB, to stay in the cache | No gain |
| Queueing the messages of a turn, to prefetch across them | Not built: a message has seven commands at that rate |
