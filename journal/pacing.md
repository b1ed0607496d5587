# Pacing event loops and connections

**Problem.** On these virtual machines a loopback send costs several microseconds and waking a thread tens of them, while
the logic of a request costs under one. Loops that run a turn for every event therefore use most of a core at any rate:
the coordinators took 7,300 µs per checkout at 500/s, 900 µs at 10,000/s and 90 µs at 130,000/s.

All runs below are single runs of `checkout.toml` with fsync on, on hosts with varying steal, so differences under about
15% are noise. CPU is the coordinators', per checkout.

| Change | Setting | Without | With | Verdict |
|---|---|---|---|---|
| Sleep 0.5 ms between turns | 8 cores, `memory`, 30,000/s (two machines) | 133 µs, p99 176 ms | 117 µs, p99 60 ms | Kept |
| The same, and 2 ms between a client's frames | 32 cores, `memory`, 150,000/s offered | 94 µs, p50 321 ms | 85 µs, p50 139 ms | Kept |
| | 32 cores, `memory`, 300,000/s offered | 115,000 commits/s | 132,000 commits/s | |
| | 32 cores, SQLite, 25,000/s | 187 µs, p50 191 ms | 211 µs, p50 105 ms | |
| The client's 2 ms alone, on saturated loops | 8 cores, 3 groups, 30,000/s | 110 µs | 110 µs | No effect there; a saturated loop batches by itself |
| The sleep alone, on saturated loops | The same | 107 µs | 105 µs | Likewise |
| Up to 2 ms between reply frames | The same | 82 µs, p50 36 ms | 89 µs, p50 43 ms | Dropped |
| At most two entries per group await a quorum | 20 cores, `memory`, 10,000/s | 907 µs, p50 14.6 ms | 899 µs, p50 15.7 ms | Dropped |
| At most one | The same | 907 µs, p50 14.6 ms | 769 µs, p50 20.9 ms | Dropped: latency comes off a hot row's rate |
| | 8 cores, two machines | 453 and 428 µs | 416 and 359 µs | |
| 6 groups and 2 loops per node, not 12 and 4 | 32 cores, SQLite, 20,000/s | 306 µs, p50 94 ms | 229 µs, p50 73 ms | Not adopted: it halves the peak |
| 15 groups and 5 loops, and 10 load threads | 32 cores, `memory`, 130,000/s | 87 µs, p99 158 ms | 101 µs, p99 76 ms | Not adopted: the steal differed sixfold |

**Decision.** `BatchInterval` makes both delays grow with the rate, from nothing on a quiet cluster. A fixed delay would
add about 18 half-intervals to every checkout, and a hot row's rate is the inverse of four rounds.

The earlier client rule held requests until the previous frame had a reply. Replies to votes are deferred by up to 25 ms,
so on a quiet connection an acquire that followed a vote waited the full delay for nothing.

**A wrong guess.** I blamed the SQLite runs' latency on the databases' writes delaying the log's fsync. The node's own
counters gave a mean of 0.6 ms at 10,000/s, of a 9 ms round. The rest was waiting for a CPU, at 190,000 context switches
per second.

**Not tried, in order of expected gain.** Running all of a node's groups on one loop until it is busy, since most wake-ups
at moderate load are between loops; letting a loop write the log itself when the writer is idle; a short spin before a
loop sleeps.
