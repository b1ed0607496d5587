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
