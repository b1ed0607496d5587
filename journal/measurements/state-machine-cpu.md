# The CPU of the state machine and the leader

**Problem.** Three replicas spent 84 µs per checkout at saturation in release 0.3, and the target is 45. A profile attributed about half to `quorate-coordinator`: applying, the leader's logic,
Protocol Buffers and signatures. The rest is sockets, Raft and the log.

**Roofline.** About 60 applications of a record per checkout, at one cache miss each, are 15 µs. The leader's logic, encoding and signatures could take 8.

## Method

The machine had 32 cores at a load average of 40 to 100, and separate runs of one build differed by 40%. So a harness ran 12 groups of three `GroupCoordinator`s on one thread, without Raft,
sockets or disks, with 400 connections, 120 resources, three to five branches, skewed keys and 3% rollbacks. It loaded up to four builds into one JVM and alternated between them every 200 ms.
It measured the thread's CPU time in the coordinator's calls, with the encoding of frames. Its caches hold all three replicas and the client, so **only ratios within a column mean anything**. Each column is one run.

| Build | 400 begins per 3 ms | The same, later | 30 begins per 3 ms | Allocation, first column |
|---|---|---|---|---|
| Before the shorter protocol | 58.5 µs | 50.8 | 92.3 | 30 KB |
| One enlistment, and M3 | 62.5 | | | 26 |
| With M4 and other changes of that hour | 61.8 | 53.0 | | 26 |
| With the first five changes below | 50.7 | 46.6 | | 18 |
| With the grants in the participation | | 44.6 | 76.7 | 18 |

So the module takes 12 to 17% less, and **the target is missed**. I expected the shorter protocol to save CPU here, and it did not. These branches acquire once and rarely in the home group, so only
the votes disappear, and the leader's table of enlisted branches costs as many cache misses as logging them did. Its gain is in waits and packets, which the harness omits.

`quorate bench workloads/checkout.toml --participants memory --scale 0.1` ran 4,000/s on 11 shared cores, on loopback with fsync. At that rate, syncs, wake-ups and compilation dominate, and
a starved process batches more, so these runs show neither a gain nor a loss. Each later build includes all other changes of its time.

| Build | `total_cpu_us_per_transaction` | Load average |
|---|---|---|
| Before, one enlistment, and M3; one run of 40 s each | 862, 836, 794 | 29 to 39 |
| Before; three alternating runs of 60 s | 633, 745, 707 | 102, 51, 48 |
| After | 794, 729, 712 | 58, 52, 66 |

M4 and M5 were not timed by themselves with that command. Saturation was not measured.

## Changes

The shares are those of the profile before the change. The first five were timed only together.

| Change | Share |
|---|---|
| Closing a participation no longer builds a stream over its waits | 8% |
| SipHash-2-4 instead of HMAC-SHA-256 for transactions, at format version 4. Either is accepted, so a transaction spans the switch, and a guess succeeds with 2^-63 | 7%, now 0.6% |
| Keys and transactions without a waiter skip the boxed indexes | 7% |
| Indexed loops over repeated fields that are mostly empty | 7% |
| An emptied queue of phase two restarts with 256 bytes instead of 16 KiB | 17% of the allocation |
| A participation links to its grants, instead of a second table by transaction | 4% of the time, measured by itself |

**No gain, removed.** Holding the acknowledgement of an outcome in its channel for up to 5 ms, so that it shares the next message: 78.1 µs for 76.7.

## What remains

The profile is flat. No method has over 8%, and the largest are cache misses: a held vote's session and frame, the 144 channels' buffers, and the tables of participations, keys and mark holders. Parsing Protocol Buffers
is 9%, so encoding entries as words was not built. A further factor needs one flat table per group for participations, keys and enlisted branches, and deliveries per node instead of per pair of groups.

## Second round

The harness was rebuilt in the same way: 12 groups of three coordinators on one thread, 400 connections, 120 resources, and all builds in one JVM, alternating every 15,000 or 9,000 checkouts. It includes parsing and
encoding, and excludes Raft, sockets and disks. The machine had a load average of 50 on 32 cores. Cells are medians of 20 slices, in µs per checkout for all three replicas, with the two followers' part in parentheses.

| Build, each with the ones above | 150,000/s | Allocation | 9,000/s | Allocation |
|---|---|---|---|---|
| Before | 43.9 (10.3) | 18.5 KB | 51.2 (17.3) | 35.7 KB |
| [Compact participations](../decisions/coordinator/compact-participations.md) | 42.1 (9.5) | 16.3 | 44.3 (13.2) | 33.5 |
| [Prefetching](../decisions/coordinator/prefetching.md) of entries | 39.5 (8.4) | 17.8 | 44.3 (13.1) | 35.1 |
| The leader's prefetching; reply ids in an array; no size estimate far from the memory budget; no lookup for a timely vote's diagnosis | 32.9 (7.3) | 17.3 | 44.9 (13.6) | 34.8 |
| Followers apply every 25 ms instead of 10 | 32.1 (6.4) | 17.3 | 41.7 (11.3) | 34.4 |
| Words are read in place; a turn flushes only active resources; three lookups fewer | 32.3 (6.6) | 14.6 | 40.5 (11.1) | 33.7 |

So the module takes 27% and 21% less. Three further changes came from profiles of real nodes, and were not timed: a secure random number for each append (0.4% of a node), an HMAC for each applied entry (0.4 to 0.6%),
and two size estimates of every group per tick (1.5% at 3,000/s).

A follower interval of 100 ms gained nothing more at the high rate. A leadership transfer waits for the target's apply, so a request without entries shortens the interval to 10 ms, and a transfer sends one every 5 ms.

### Where a node's time goes

Profiles of all three nodes, with `memory` participants, fsync on, loopback, and 14 cores of a busy machine. That machine ran the same code at half the harness's speed.

| Part | 50,000/s, 104 µs, after the first three changes | 9,000/s, 456 µs, before |
|---|---|---|
| Leader's logic, its apply, and encoding | 38% | 29% |
| Followers' apply | 15% | 7% |
| Sending: system calls and Netty | 15% | 19% |
| Receiving, epoll, Raft and ticks | 15% | 26% |
| Log thread | 9% | 13% |
| Compilers, collector and snapshots | 8% | 5% |

Thirty seconds after a start the compilers still took a fifth. There was no regression against release 0.3: at 60,000/s it took 111 µs, and the build before this round 107.

**Roofline.** With every miss overlapped and no objects, the module would take about 10 µs. The log and about one frame in each direction per checkout add 25 µs on this machine, and only if a frame carries ten requests.

**CPU per checkout at a fixed rate mostly measures batching.** A node that gets faster runs more and smaller turns until its thread is busy again. Both builds ran at once at 20,000/s, on seven cores each, and twice:
162 and 163 µs before, and 160 and 162 after.

**A gain on real nodes is not established.** The other two comparisons, also with `memory`, fsync on and loopback on a busy machine, disagree:

| Runs | Before | After |
|---|---|---|
| Both at once, seven cores each, 38,000/s offered. Settled per second on the first and the second half of the cores | 19,800 and 19,300 | 22,800 and 16,300 |
| In turn on 14 cores at 45,000/s, with the later pacing rules. Node CPU in µs | 131, one run | 111 and 112 |
| Their p50 and p99 in ms | 129 and 377 | 276 and 782; 206 and 610 |
| Their commit share | 1.00 | 0.96 and 1.00 |

The worse latency is unexplained. The machine's load rose from 60 to 130 during those runs. It is also possible that cheaper turns make a node share a thread that then saturates. No run on 32 quiet cores was made.

### The number of groups

| Groups on the harness's thread, at 20,000/s | 3 | 6 | 12 | 48 |
|---|---|---|---|---|
| µs per checkout | 30 | 32 | 41 | 82 |
| Messages between leaders | 0.4 | 1.6 | 5.3 | 10.4 |
| Log entries | 0.15 | 0.3 | 0.6 | 1.7 |

These are separate processes that ran at once. The cost still grows with the groups that a thread leads, until each command has its own message and entry. Removing that needs one log and one channel per thread, and was not built.

### No gain, or not built

| Option | Result |
|---|---|
| Holding an outcome's acknowledgement for the channel's next message, again | 17% fewer messages at 9,000/s, and 49.0 µs for 48.7. Removed |
| Bit masks instead of an object per received delivery | 47.9 µs for 47.7 at 12,000/s. The cost is the first touch of the channel. Removed |
| The parallel collector, which has no write barrier | 6% less, but it was rejected for its full collections |
| Less inlining, to shorten the warm-up | About 30% slower afterwards, in one run |
| Own codecs for requests, replies, messages and entries | Protocol Buffers are 8% of a node in five places, of which half could go. Not built |
| Followers that do not apply, and get snapshots instead | At most a tenth of a node, for a slower failover. Not built |
