# Where a checkout's time and packets go

**Problem.** On a 1 ms link the p50 at 10,000/s was about 100 ms, and 16 round trips explain a quarter of that. Three earlier attempts tuned intervals
without knowing the rest ([pacing.md](../decisions/runtime/pacing.md), [network-batching.md](../decisions/runtime/network-batching.md), [batching-rule.md](../decisions/runtime/batching-rule.md)).

**Method.** A temporary build timed each stage in every process, and changed its settings every 3 or 4 s within one run. `ss -ti` gave data segments and
pure acknowledgements per connection, `/proc/PID/task/*/schedstat` gave CPU time, run-queue time and wake-ups, and a UDP echo ran beside the load.
Everything is `checkout.toml` with TLS and fsync, in single runs of virtual machines. Differences under 10% are noise.

## The roofline

A checkout is six *rounds* (begin, four acquires, commit) and, with SQLite, four branch calls. A round is a round trip to the leader, one to a follower, and an fsync.
The emulated 1 ms link has an echo of 1.4 ms when idle and 1.6 ms at 1,000/s, and an fsync takes 0.35 ms.

| | Floor at an echo of 1.6 ms | Segments at the coordinators without batching |
|---|---|---|
| `memory` | 12 × 1.6 + 6 × 0.35 = 21 ms | 10 requests, 6 replies |
| SQLite | 16 × 1.6 + 6 × 0.35 + 4 × 0.2 = 29 ms | The same |

Each of the 500 clients has one busy connection already, because a database has one group and an initiator keeps to one. At 10,000/s a service's connection
has an acquire every 10 ms, so there is almost nothing to batch. At 40,000/s, batching to *F* segments per second makes each request wait 500/*F* seconds on average:
15 ms per checkout at 200,000/s.

## Before the changes

Mean times in ms, on 32 cores with four link threads.

| | `memory`, 1,000/s | SQLite, 1,000/s | SQLite, 10,000/s | `memory`, 40,000/s |
|---|---|---|---|---|
| p50 of a checkout | 28 | 39 | 142 | 697 |
| Echo | 1.6 | 1.7 | 7.3 | 57 |
| An acquire waits for its frame | 0.2 | 0.5 | 2.9 | 3.3 |
| From that frame to its reply | 4.3 | 4.9 | 24.6 | 165 |
| Of that, from arrival to the applied entry | 2.5 | 2.8 | 10.7 | 55 |
| And beside it, the enlistment | 1.8 | 1.9 | 11.0 | 102 |
| fsync | 0.34 | 0.40 | 0.48 | 0.46 |
| SQL, wrapper and the service's queue | | 0.3 | 0.4 | |
| The branch call's sockets | | 2.3 | 3.6 | |
| fsyncs/s; turns/s, of three nodes | 8,000; 24,000 | 7,000; 17,000 | 6,000; 11,000 | 6,000; 13,000 |
| Client and peer segments/s | 39,000; 38,000 | 30,000; 36,000 | 135,000; 31,000 | 183,000; 22,000 |

| Per checkout: `memory`, 16 cores | 1,000/s | 10,000/s | 40,000/s |
|---|---|---|---|
| Client segments: requests, replies, pure acknowledgements | 11.1, 9.8, 9.6 | 5.7, 4.8, 2.0 | 1.4, 1.7, 0.5 |
| Peer segments: messages, ping answers, pure acknowledgements | 16.0, 1.2, 7.1 | 1.0, 0.12, 0.42 | 0.14, 0.02, 0.06 |
| Wake-ups: loops, log writers, clients | 9, 14, 13 | 0.4, 1.0, 2.2 | 0.05, 0.15, 0.2 |

- **The time was a queue in the network, not our timers.** A forwarding thread spends about 11 µs on a packet, and more when it wakes the receiver. Four
  saturate near 170,000 segments/s with SQLite's many sleeping loops. The waits were capped, so nothing pushed back.
- **A third of the segments carried nothing.** Linux acknowledges the second small segment in a row as soon as it is read. Only a strict alternation of
  requests and replies has no pure acknowledgements. A vote between two acquires breaks it, and so did a vote's reply and each one-way peer connection.
- Phase two is about 1,200 batches per second at any rate, and a report shares its frame with the next poll.

## The benchmark's own cost

The branch call's sockets add only 0.3 to 0.7 ms to the echo. Sending every call at once was worse (p50 86 against 80 ms), with seven times the segments.
The real cost was the number of event loops, which was chosen for saturation. A loop at a third of its capacity sleeps between most requests, and a SQLite
branch then takes 240 µs of CPU instead of 110.

| Same product code, six link threads | Loops | p50, p99 (ms) | Loops | p50, p99 (ms) |
|---|---|---|---|---|
| SQLite at 10,000/s | 15 | 63, 103 | 9 | 50, 78 |
| `memory` at 40,000/s | 12 | 64, 110 | 6 | 50, 86 |
| Separate machines at 40,000/s, where a service machine used under half of its cores | 3, and 1 for load | 144, 223 | 6, and 2 | 134, 194 |

`HostTuning` now sizes them by the offered rate and by what else the machine runs. **That gain is the benchmark's, not the product's.**

## Separate machines

Three coordinators, ten service and three load machines at 40,000/s, after [frame-pacing.md](../decisions/runtime/frame-pacing.md). The echo through the user-space tunnel is 2.3 ms idle, 3.5 ms at
50,000 packets/s per coordinator and 5.3 ms at 72,000. The kernel's TCP counters show three times the interface's packets, because they include the tunnel's two hops.

| Part of a p50 of about 132 ms | ms |
|---|---|
| 16 round trips of 3.5 ms | 56 |
| Waiting for the previous frame's reply, six times | 40 |
| fsync, and turns of the leader and a follower | 13 |
| Waiting for the slowest request of the frame | 9 |
| Loops of the client and the leader, SQL | 14 |

Six coordinators and seven service machines were no better (162 ms against 140 to 190): half the client packets per node returned as peer packets.

## Considered and not built

| Idea | Why not |
|---|---|
| One connection for all clients of a process | Only the benchmark has 400 instances in a process, so the gain would be false |
| Prefetched begins, or a begin under a leader's lease | 6 ms or 3 ms of 50, but a minority would confirm a begin |
| A begin that waits for a quorum and not for its fsync | Under 1 ms, and a failover could lose a confirmed id |
| A home group on the node of the resources | A checkout's databases are in all groups. The enlistment also ends about 1 ms before the entry, so it is not on the critical path |
| Votes in the service's response, relayed by the commit request | Saves up to 8 of 19 client segments at 10,000/s and none at 40,000/s. It needs a signed vote in every transport, and a fallback timer for a stripped header |
| Delaying votes for the next acquire | By calculation, 1.4 segments for 2 ms on every commit |
