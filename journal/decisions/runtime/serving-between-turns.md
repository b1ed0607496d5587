# Serving input while a turn waits

Status: current.

It changes the pause of [wake-ups.md](wake-ups.md). The limit on turns stays.

Figures are for `checkout.toml` with fsync, on virtual machines. "The link" is `--participants memory --tls` over `scripts/add-round-trip 1000`. Unless stated, variants are phases of 0.7 to 1.2 s in random order
within one warm run. A percentage compares a variant's phases with their neighbours, with a standard error of 1 to 3 points for the p50, and about 1 for CPU. CPU is that of the three nodes' loops.

## Problem

A checkout visits a node's thread about 35 times. Each visit waited for the pause or the turn in progress, and then for the end of its own turn, which was [20 of 68 ms](frame-interval.md) on the link.
Of a replication's four visits, only the append and the acknowledgement end in a write to a peer, and only such writes need the limit.

## Decision

A limited turn starts with a step that submits the followers' entries to the log, applies commits, serves requests and writes replies. The thread then parks until the turn may finish, reads its sockets again, appends
and writes to its peers. It repeats the first step at least every 0.3 ms. Without a limit, as under a light load or a contended lock, nothing changes.

| 32 quiet cores | p50 (ms) | p50 | p99 | CPU | Peer and client writes per checkout |
|---|---|---|---|---|---|
| The link at 40,000/s, before | 50.5 | | | 227 µs | 1.7, 3.0 |
| The thread waits in `epoll` (9b0bb9d0) | 44.7 | −11% | +2% | +18% | 1.8, 3.6 |
| **It parks** (5cb1147a) | 48.1 | −8% | +4% | +6% | 1.8, 3.3 |
| SQLite on loopback at 23,000/s, before | 29.5 | | | 313 µs | 2.8, 5.4 |
| It waits in `epoll` | 27.2 | −7% | +1% | +6% | 2.6, 5.4 |
| **It parks** | 27.9 | −5% | +1% | +2% | 2.7, 5.4 |

**The p99 did not move** beyond its error of 3 to 5 points. I first landed the wait in `epoll`, because it cost only 5% with one thread per node. With four, the threads also wake each other for every message between groups.

**Whole runs have not confirmed the gain.** The only ones ran on 10 cores of a machine with a load average of 45 to 135, and the change lost three of four pairs:

| The link at 10,000/s and scale 0.25; p50, p99 (ms) | Seed 811 | 812 | 813 | 814 |
|---|---|---|---|---|
| Before | 58, 108 | 61, 164 | 72, 160 | 195, 979 |
| With the park | 76, 156 | 103, 395 | Ended before its report; its phases had a p50 of 75 against 69 | 97, 257 |

A further run on that machine had a p50 of 144 ms in both variants, and its phases differed by +5 ± 5%. In an overload there, they differed by −1 ± 4%. So that noise exceeds the differences, but a loss on a machine without free processors is not excluded.
I suspected that pings, which now can wait for the turn, raise the round trip and with it the interval. They do not: the estimate was 1.66 ms before, and 1.63 both with the change and with pings kept out of the first step.
The change stays for the quiet figures. Whole runs on quiet cores should decide; to compare, remove the call of `serveInputUntilTurnMayFinish` and restore the park of 156da38d.

## Each part by itself

| The link at 10,000/s and scale 0.25, on 10 cores of a busy machine | p50 | CPU |
|---|---|---|
| Followers submit their entries before requests are served | −1% | −1% |
| That, and the sockets are read again before the turn finishes | −7% | +1% |
| Replies are written before requests are served, and the sockets are read again | −9% | +2% |
| All three, with the park | −6% | +1% |
| All three, with the wait in `epoll` | −10% | +6% |
| No pause, and nothing else | −9% and −10% | +6% and +9%, and 60 to 70% more peer writes |

The rows come from two runs. The gains do not add up, since each shortens the same wait.

## What gained nothing

| Attempt | Result |
|---|---|
| Acknowledgements are written at once, without waiting for the turn | The same replication time, and a quarter more peer writes |
| Turns 0.2 ms apart instead of 0.33 | The same p50 on 10 cores. On 32, 4 points worse, with half as many peer writes again |
| Turns 0.5 ms apart, with SQLite | 12% less CPU for an 8% higher p50, at the same p99. Not adopted |
| Peers are written before the turn's second pass | −1%, with 60% more peer writes |
| No second pass for the messages between a thread's groups | +6% |
| Outcomes for another group wait up to 8 ms for an enlistment | A quarter fewer messages between groups, and no less CPU |
| Syncs at least 0.7 ms apart | 16% less CPU in the log threads, which use 0.2 cores each; replication takes 4% longer |

## What is left

Medians at 32 cores, in ms:

| | The link | SQLite on loopback |
|---|---|---|
| From an append to its commit | 2.43 | 1.51 |
| A ping between two loops | 1.68 | 0.43 |
| From a submission to the log until it is durable | 0.56 | 0.87 |
| Of that, the sync | 0.35 | 0.44 |
| From then until the loop sees it | 0.07 | 0.06 |

The log thread is never idle, so an entry first waits for the sync in progress. Overlapping two batches would save part of that, but recovery takes a damaged batch before an intact one for corruption.
On the link, much of the ping's excess is probably the emulator's queue: its threads were 79% busy in a run on 10 cores. The nodes' CPU is in [node-cpu-per-turn.md](../../measurements/node-cpu-per-turn.md).
