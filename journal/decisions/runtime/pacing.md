# Pacing event loops and connections

Status: superseded by [One batch level for every wait](batch-level.md).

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

## The sleep between turns was the latency

The table above judged pacing on machines that other jobs kept busy, where saving CPU helps everyone. To compare settings
under equal conditions, I ran them as 4 s phases of one warm run, switched through a temporary file, on 24 cores with builds
on the other 8. Single runs; p99 varied threefold between equal phases, so only p50 is evidence.

| `memory`, p50 in ms | 500/s | 10,000/s | 70,000/s | 110,000/s |
|---|---|---|---|---|
| Sleep by received bytes, as above | 5.9 | 12.3 | | 65 to 80 (at 100,000/s) |
| Sleep 0.2 ms | | 14.7 | | |
| Sleep a tenth of the commit delay, poll 50 µs | | 9.3 | 31.8 | |
| No sleep, no polling | | 6.1 | | |
| No sleep, poll 50 µs | | 5.2 to 5.8 | 17 to 23 | 30 to 47 |
| Poll 100 µs | 5.4 | | | |
| Poll 500 µs | 4.7, at 9.4 cores instead of 2.8 | | | |
| Client writes at least half the commit delay apart | | 5.2 | 16 to 23 | 23 |
| At most 6 client writes per turn, after the peers | | | 18 | 25 |

A sleep of 0.1 ms costs far more than 0.1 ms: the timer is late, the virtual CPU has halted, its cache is cold, and a
checkout passes about 40 turns. **Decision:** no sleep; poll 100 µs if the last wait was under 1 ms, so an idle loop does not
poll; and `FlushQueue`'s count rule, which did as well as the timed rule and needs neither a timer nor a signal from the
coordinator. The cost is CPU at moderate load: 11.6 cores instead of 8.4 at 10,000/s. Between machines the trade goes the
other way; see `journal/decisions/runtime/network-batching.md`.

**Fewer loops beside databases.** With SQLite at 12,000/s, loops ran for 7.9 cores and waited 3.3 more in run queues, with a
fifth of the machine idle: a woken thread is often placed behind a running one. A 0.1 ms scheduler slice, nice -10 and
pinning the coordinators to 10 or 13 cores changed nothing beyond noise (p50 35 to 72 against 34 to 43 ms). One loop per node
removed the waiting (0.1 cores) and used 2.9 cores for the same p50. Moving groups between loops at run time would get
that automatically, but moves sockets and log channels too. Instead the benchmark tells each JVM its share of the machine,
as a container would, and the default loop count follows.

**Not done.** A third of the packets between peers are pure acknowledgements, because each direction has its own
connection (67,000 of 279,000 per second at 110,000/s). Sharing one connection would save about 3% here and more between
machines, but crash detection relies on a loop's own link. `O_DIRECT | O_DSYNC` saved 8% of a 0.31 ms sync at 4 KiB and
nothing at 32 KiB. Writing the log from the loop would let a slow disk stop heartbeats.
