# CPU and latency of the load process

**Problem.** With `memory` participants one process runs 500 clients, 120 databases, the arrivals and the history. It
took 154 µs per checkout at 60,000/s and 93 µs at 100,000/s, and its event loops were saturated at both rates. The target
was 25 µs. The result is 55 to 58 µs at 150,000/s and 50 µs at 180,000/s.

All runs are `checkout.toml` on loopback with fsync on. "24 cores" shared a machine with builds, and the coordinators
changed between runs, so only figures from one row compare. Settings were switched between 3 to 6 s phases of one run
where that was possible. A row is a single run unless it lists several figures. Latencies are p50 and p99 in ms.

## Where the time goes

A profile by line at 100,000/s and 73 µs: `send` 18%, `recv` 13%, `epoll` and sleeps 4%, the client core 22%, Netty 11%,
participants, load and history 26%, Protocol Buffers 2%.

- A frame costs 10 µs to send. With 500 connections and 3 ms between frames, that is 1.7 cores at any high rate.
- `recv` costs 1.5 µs while requests and replies alternate, and 2.7 µs once replies outnumber requests. The probable cause
  is the acknowledgement that Linux sends from `recv` for every second small segment; no packets were captured.
- The Java part has no hot spot. Nearly every line that costs anything is the first read of an object after a wait or on
  another thread, at 100 to 450 ns. Against a mock node, with almost no frames, it still takes 20 to 25 µs.
- A profiler attached to a running JVM blames the wrong lines without `-XX:+DebugNonSafepoints`.

## Attempts

| Change | Setting | Without | With | Verdict |
|---|---|---|---|---|
| A busy loop sleeps up to 0.3 ms between turns | 32 cores, 150,000/s, three alternating pairs, each with other heap options | 68, 73, 73 µs; p99 136, 89, 67 | 62, 63, 60 µs; p99 69, 71, 84 | Kept. The first run without it had much steal |
| | The same runs at 180,000/s | p99 169, 206, 122 | p99 69, 73, 67 | |
| The same with 0.4 ms | 24 cores, 40,000/s | 163 µs; 14, 44 | 150 µs; 15, 38 | The ramp now starts at 12,000 events/s, not 8,000, to spare SQLite services. That ramp was not measured by itself |
| The same with 0.8 or 1 ms | 24 cores, 110,000/s and 40,000/s | 44, 90 and 15, 38 (0.4 ms) | 58, 163 and 18, 73 | Dropped |
| 3 ms between frames, not 2 | 32 cores, 150,000/s, three runs | 62, 63, 60 µs; p99 69, 71, 84 | 57, 58, 55 µs; p99 67, 62, 60 | Kept. It was the later phase, which favors its p99 |
| 3 ms at 100,000/s, not 1.2 | 24 cores | 85 µs; 62, 294 | 75 µs; 54, 267 | The same direction |
| 1.5 or 2.5 ms at 40,000/s, not 0.25 | 24 cores | 175 µs; 16, 48 | 174 µs; 18, 57 and 171 µs; 23, 72 | Dropped. The interval now starts at 800 calls/s, not 500 |
| No interval below 1,200 calls/s | 24 cores, 10,000/s | 3.7, 10 | 4.1, 9 | No effect; such a connection is below 500 calls/s anyway |
| The node leaves 1.5 to 3 ms between reply frames, or holds each for 1 to 2 ms | 24 cores, 130,000/s, 2 ms | 66 µs; 36, 88 | 64 µs; 34, 77 | Dropped. No setting saved over 5 µs, and the longer ones added 5 to 8 ms |
| Huge pages, a young generation of 1 to 2 GB and pre-touching | 24 cores, 130,000/s | 66 µs; 64, 121; 103 pauses | 61 µs; 43, 92; 31 pauses | Kept |
| Pre-touching alone | 32 cores, 150,000/s | 63 µs; 35, 71 | 62 µs; 34, 69 | No effect at this rate. Kept for low rates, where first touches outlast the warm-up (not measured) |
| An initial heap of 8 GB, not 4 | The same | 34, 69 | 33, 84 | No effect when warm. Raised to 6.4 GB, because pauses reached 656 ms in a cold start that outgrew the heap |
| Branches on their database's loop, 0.25 ms between a generator's wake-ups, with the sleep and the heap above | 24 cores, 100,000/s | 93 µs | 85 µs | Kept. The generators fell from 7.3 to 3.6 µs; the rest was not separated |
| Encoding at submission, `SentCalls`, `BatchingExecutor` and a flatter `TransactionRun`, together | The same, 3 ms | 74.7 µs | 74.7 and 73.3 µs | **No measurable gain.** Their lines left the profile, and the misses appeared at the next read of the same objects |
| A plain queue for a loop's own tasks | Mock node, 2 loops, user time | 22 to 23 µs | 20 to 21 µs | Kept; near the noise |
| The parallel collector | The same | 20 to 21 µs | 19 to 23 µs | Dropped |
| `-XX:AllocatePrefetch*` | An allocation loop | 24 to 56 ns | 24 to 65 ns | Dropped |
| 7 loops, not 9 | 24 cores, separate runs | 130,000/s: 43, 90 | 110,000/s: 44, 90 | Dropped |

**Wrong guesses.** I expected the hand-offs and the request builders to be worth 20 µs, from a profile with wrong line
attribution. I then blamed allocation, 6.8 KB per checkout, but a cache line of it costs under 15 ns. I suspected the
history's file writes of stalling the loops; after the warm-up, almost none took over 4 ms.

**A cold start** at 150,000/s on 32 cores recovered within 12 s in five runs, and within 18 s in one with much steal. One
run at 130,000/s on 24 cores never recovered. The probable cause is the base delay of the load shedder at that time.

## The search and the check

`--saturate` now retries a failed doubling at once, bisects to 3% instead of 6%, and backs a failed confirmation off by
4% instead of 7%. A failure caused by compilation used to cost a whole bisection and a slow climb. Only the search's unit
tests cover the change; its duration is an estimate.

The check and the analysis of 4.7 million arrivals, many of them refused, took 8 s on 24 cores. Start-up, drain and check
together took 14 to 20 s for 5.8 million on 32 cores. The largest item, the sort into serial order, was
13% of the CPU, so they are unchanged.

## Not tried, in order of expected gain

- One reply frame per request frame, by tracking which requests a frame still awaits: about 10 µs here and more in the node.
- Reading the objects of a whole batch of branches before running the first, so that the misses overlap: about 8 µs.
- A plan in one `long` array, and callbacks without `CompletableFuture`: about 7 µs, at a cost in clarity.
