# Pacing frames by the queue on the path

Status: superseded by [Clocking request frames by replies](frame-pacing.md).

**This rule and the longer wait of votes were [removed again](#why-it-was-removed).** Commits 1b042e95 and e2f4b736 have them. This entry also explains the tail of [the frame interval](frame-interval.md).

Figures are for `checkout.toml --participants memory --tls` with fsync, on virtual machines, over `scripts/add-round-trip`. Unless stated, the variants of one table took turns every 1.5 to 3 s within one warm run, so its rows compare
and tables do not. A cell is p50, p99 in ms; TCP segments per checkout. Each variant had only 4 to 11 s, so differences of the p99 under a third are noise.

## Problem

A request waited 2.7 to 4.5 ms for its frame on a 1 ms link, six times per checkout. The pacer took the whole response time above its minimum for congestion. But most of that is replication, which fewer frames do not shorten:
of about 3 ms, only 0.8 to 1.3 ms were spent in the network and in front of the two event loops. So a slow disk or a busy host held requests on an empty network, and nothing told a full link from those.

## The signal

A request frame carries the client's clock, and the next reply frame returns it plus the time since the leader started to serve that frame. That is 5 bytes each way, and needs no synchronized clocks.

| Signal | Verdict |
|---|---|
| The round trip of `TCP_INFO` | Not built. An acknowledgement rides on the reply, so it includes replication |
| The round trip between nodes | Not built. It misses a client's own queue, and takes 160 ms for its 16 pings |
| **The echo** | Chosen. It includes the waits for both event loops, which fewer frames also shorten |

## Why the earlier interval raised the p99

A trace recorded the lateness of each queue of the link every 10 ms, and all collections. It ran the rule of commit 7ed0816c at 40,000/s on 32 cores, with six link threads.

The link carried 488,000 packets/s on average, and 550,000 to 600,000 when it was never idle. **Seven of the eight slowest episodes followed a link queue of 9 to 20 ms** that lasted 100 to 200 ms. Four of those seven had no collection in the preceding 350 ms.
The rule was no cause by itself: any rule that fills the link leaves no capacity to drain a queue.

## Options

q is the estimated queueing delay, and the interval counts from the previous frame. Every variant sends at once if no reply is due.

| 40,000/s, 32 cores | 1 ms, 6 link threads | 1 ms, 10 threads, busy host | 2.6 ms, 3 threads (full) |
|---|---|---|---|
| The previous rule | 56, 95; 8.5 | 79, 126; 6.0 | 99, 487 at the p90; 4.6 |
| No interval | 217, 854; 17 (another run) | 82, 171; 13.1 | |
| 6 (q - 0.5 ms), with q the smoothed minimum of 4 samples | 52, 102; 13.5 | 69, 113; 11.8 | 149, 313 at the p90; 6.7 |
| The same from 2 samples, with a gain of 1/2 | 50, 96; 13.4 | | |
| 3 (q - 0.6 ms), where q rises fast and falls slowly | 54, 119; 11.5 | | 99, 258 at the p90; 5.7 |
| 3 ms + 4 (q - 0.5 ms) | 53, 96; 10.1 | | |

**My first rule was linear in the minimum of four samples, and failed on full links.** There it read 2.7 ms while the mean excess was 7.9: a held connection has a sample every 20 ms, and the queue empties in between.
On separate machines at full size it gave a p50 of 284 ms against 262, and shorter intervals gave up to 324.

So the rule takes the minimum of two samples, rises with a gain of 1/2 and falls with 1/8. With e = q - 0.7 ms, the interval is 4 e + e² / 0.5 ms, which reaches one frame in flight at a q of about 3 ms.

| 10 busy cores, scale 0.25, 1 ms, 2 link threads, logs in memory | 10,000/s | 20,000/s, which saturates the nodes |
|---|---|---|
| The previous rule | 55, 109; 8.1 | 106, 281; 2.3 |
| **This rule** | 46, 98; 11.8 | 104, 216; 2.9 |
| With e = q - 1 ms | 46, 152; 12.1 | |
| With 3 ms more | 52, 108; 9.7 | |
| No interval | 45, 152; 13.8 | 102, 385; 6.1 |

On separate machines at full size, whose tunnels are full, this rule and the previous one both end at one frame in flight: a p50 of 195 to 202 ms against 193 to 200.

## Implied votes

A vote waited 2 ms for the connection's next request, and only if frames were under 5 ms apart. At 4,000/s and scale 0.25 a service's connection has a request every 6 ms, so each vote got a frame, and caused a pure acknowledgement.

| Loopback, 10 busy cores, logs in memory: wait, longest frame gap (ms) | SQLite, 4,000/s: p50; segments; CPU per checkout (µs) | `memory`, 3,000/s: segments; frames of only votes; CPU |
|---|---|---|
| 2, 5 | 42; 22.0; 1,414 | 27.0; 3.4; 1,382 |
| 12, 5 | 46; 20.9; 1,376 | 26.8; 3.3; 1,368 |
| **12, 15** | 42; 18.5; 1,356 | 22.4; 0.6; 1,396 |
| 20, 25 | 40; 18.9; 1,377 | 21.9; 0.3; 1,412 |

That saves a sixth of the segments. The CPU falls by up to 4% with SQLite, which is near the noise. No commit waits for such a vote.
The cost is that more votes follow their outcome. Each is then relayed to the home group, and a rollback writes a barrier for its branch, which the vote later removes.

## Result

Whole runs with and without both changes, in alternating pairs with one seed each: 10,000/s at scale 0.25, 1 ms, two link threads, on 10 cores of an overloaded host. None had a safety violation.

| | p50 (ms) | p99 (ms) | Total CPU per checkout (µs) |
|---|---|---|---|
| The previous rule | 88, 86, 145 | 180, 203, 296 | 408, 381, 335 |
| This rule | 84, 64, 105 | 193, 132, 265 | 408, 434, 368 |

So the p50 falls by 4 to 28%, and the additional frames cost up to 14% more CPU. **At 40,000/s on 32 cores, pacing cannot reach a p50 of 42 ms:** six link threads are full at 12 segments per checkout, and requests that never wait need 17.
The final constants were not run there. Neighbouring ones lowered the p50 by 4 to 11%, and did not lower the p99.

## A full network is at a flat optimum

At full size, on 16 machines with SQLite, a branch waits 9.7 ms for its frame and 3.0 ms as a held reply, and half of a coordinator's packets go to its peers. I calculated that turns 2 ms apart would save 15 to 35 ms of a checkout. **That was wrong.**
Every exchange of a wait for packets was returned by the round trip.

| 40,000/s, 21 to 24 s per variant; the range of three load machines | p50 | p99 | A client's mean round trip |
|---|---|---|---|
| Unchanged | 178 to 182 | 300 to 313 | 5.5 to 6.0 |
| Turns 1.2 ms apart | 181 to 185 | 318 to 325 | 5.2 to 5.6 |
| Turns 2.2 ms apart | 179 to 181 | 297 to 303 | 4.7 to 5.0 |
| 1.2 ms, and replies held for at most 2 ms | 183 to 187 | 293 to 309 | 5.7 to 6.2 |
| 1.2 ms, and requests held for at most 10 ms | 177 to 183 | 391 to 397 | 6.2 to 6.7 |
| 1.2 ms, and both | 188 to 192 | 355 to 364 | 6.9 to 7.7 |

Commit 5b52e597 derives the turn interval from the queue between nodes, and the next commit removes it. So on those machines only fewer rounds or cheaper packets help.

## What gained nothing

| Attempt | Result |
|---|---|
| No held replies | 64, 136 against 60, 122 on 10 cores, and 291 against 299 at full size. Smaller frames already shorten that wait |
| Turns 0.12 ms apart | 81, 222 against 82, 171, and 1.6 more cores |
| Real-time priority for the link's threads | A p50 of 170 to 190 ms on 10 cores, although the link was punctual. They probably preempted the loops |
| Six cores for the link alone | Its queues stayed as long, so they are not caused by preemption |
| Frames at least 30 or 45 ms apart, at full size | A p50 of 210 and 228 against 196. The round trip fell by only 0.3 ms |
| A longest wait of 50 ms instead of 20, at full size | 207 against 196 |
| Avoiding pure acknowledgements | Not built. Linux sends one when a read empties the socket after two small segments, and only leaving data unread prevents that |

## Why it was removed

Whole runs at 40,000/s on 32 quiet cores had a p50 of 42 to 43 ms, but p99s of 96, 164 and 163 ms, where [release 0.4 had 86 and 95](../../measurements/speed-work-0.5.md#a-link-with-a-round-trip-of-1-ms). Three alternating pairs then differed only in the two commits:

| Seed | With them: p50, p99 (ms); CPU (µs); steal (s) | Without them |
|---|---|---|
| 110501 | 47, 125; 497; 52 | 64, 120; 424; 293 |
| 110502 | 80, 182; 428; 335 | 61, 112; 432; 163 |
| 110503 | 73, 263; 436; 330 | 64, 182; 417; 210 |

The p99 was lower without them in every pair, but the steal differs in the same direction in two, so these pairs alone prove little. The product's number is a rate at a bounded p99, the rule gained nothing at full size, and it costs
up to 18% more CPU. It would probably lower the p50 by about 5 ms on a network with spare packets, which no run has confirmed with a good p99.
