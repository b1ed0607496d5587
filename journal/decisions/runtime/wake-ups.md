# A limit on the turns of a thread

Status: partly superseded by [One batch level for every wait](batch-level.md).

The limit below now applies at the full [batch level](batch-level.md), and a thread [serves input while it waits](serving-between-turns.md).

## Problem

Three nodes used 3.5 cores at 500 checkouts/s and 8.7 at 10,000/s, where the logic needs about 0.02 and 0.3. Earlier work had only tuned
intervals ([batching-rule.md](batching-rule.md)).

Figures are for `checkout.toml` with SQLite and TLS, on loopback with fsync, on a 32-core virtual machine. Variants were 5 s phases of one warm run, so rows
of one table compare. Cores are those of the nodes' threads without the compilers, which add 0.1 to 0.4 in the first minute and a half.

## Where it goes

A checkout at 500/s cost 44 peer segments, 22 client segments, 22 pure acknowledgements, 13 fsyncs and 110 wake-ups. Dividing thread times by those counts
gives about 35 µs per wake-up and 100 µs per fsync, which itself sleeps twice. Half of the profile is the kernel, and no Java method exceeds 4%.

The floor for six consensus rounds in series is 12 Raft messages, 16 client frames and 12 fsyncs. Unshared, that is about 2 ms, or one core at 500/s.
So 0.5 cores cannot be had on this machine without making requests wait for each other.

## Removing work

| Step at 500/s, each in addition | Cores | p50 (ms) | Peer segments per checkout | fsyncs/s |
|---|---|---|---|---|
| Three threads per node, direct I/O | 3.53 | 9.2 | 44 | 6,760 |
| [One thread](shared-threads.md) | 2.37 | 8.4 | 37 | 7,010 |
| [Entries at once only to the fastest quorum](../consensus/fastest-quorum.md) | 2.21 | 9.1 | 28 | 6,000 |
| Acknowledgements of votes and outcomes wait for another message | 2.18 | 9.5 | 25 | 5,670 |
| Commands that nobody awaits wait 10 ms instead of 32 round trips (not kept) | 2.15 | 9.9 | 23 | 5,030 |
| A turn skips groups without input | 1.99 | 9.8 | 22 | 4,980 |
| Undo records are deleted every 250 ms instead of 100 | 1.90 | 9.7 | 20 | 4,880 |

Direct I/O was measured in a loop of 4 KiB writes with pauses: 120 µs of CPU and 460 µs of wall time per write and `fdatasync`, against 168 and 590.
`O_DSYNC` gave 110 and 430, which is not worth merging the two steps that fault injection separates.

**I expected half the messages to halve the CPU. It saved a fifth.** The loops' wake-ups stayed at 13,000/s through all those steps. A thread that
finishes a turn sooner only meets the next event alone. The same holds for the log thread.

## Sharing the rest

| After the last row above | Cores | p50 (ms) |
|---|---|---|
| At least 0.2 ms between the starts of turns | 1.66 | 11.8 |
| At least 0.4 ms, which with the timer's slack was 2,000 turns/s | 1.39 | 14.2 |
| The loop's thread does the fsync itself | 1.34 | 12.9 |

- **The fsync on the loop's thread** is the best point, and was rejected. A stalled disk would stop heartbeats, and the leaders whose two followers could commit without it.
- **Sleeping while the loop's own write is in progress** should clock turns by the disk without that risk. It gained nothing: 1.82 cores at 11.6 ms against 1.82 at 7.3, on 8 cores.
- **A token bucket of 2,000 turns/s** was chosen. Unlike a pause it lets a single transaction through at once, and it compensates for late wake-ups. It replaced the
  quarter of a round trip, which on loopback never paused.

On a slower host, intervals of 0.35, 0.5 and 0.7 ms gave 1.81, 1.72 and 1.52 cores, at a p50 of 13.1, 15.7 and 17.7 ms. **This is a real trade:** a checkout meets about
30 turns in series, so on loopback the limit costs 5 to 10 ms of p50. A [contended lock](../coordinator/urgent-transactions.md) lifts it.

## Two mistakes that made threads spin

- A task from another loop counted as remaining work, which skipped the pause. On one 8-core machine the wasted core turned a cold start at 3,000/s into
  1,500 to 3,000 reconnections per second. That outlasted the load in all six runs, and ended with that fix and the limit, which went in together.
- Three waiters anywhere in a database counted as a contended lock. Near saturation that is common. Judging by their packets, threads polled at 30,000/s, and used 8.1 cores where
  another phase used 6.4. The waiters must now share a key. The gain of that alone was not measured.

## Saturation

None of this raises the highest rate, at which turns are long anyway. With `memory` participants at 150,000/s, all twelve loops are busy, at 83 µs per checkout with a p50 of 30 ms
and a p99 of 53 to 58. At 180,000/s the p99 is 160 ms or more. Applying a follower's entries after the turn's socket writes lowered the p50 from 32.7 to 30.1 ms.

With SQLite the services' 15 loops are the limit. In profiles of two 8-core machines, the wrapper's and the client's Java code took 1.75 times the time of SQLite itself,
against 1.29 in release 0.1, which had no read validation. No method of it exceeds 1.5%.
