# One batching rule

Status: superseded by [One batch level for every wait](batch-level.md).

The rule below was replaced by [frame-pacing.md](frame-pacing.md) and [wake-ups.md](wake-ups.md).

## Problem

A request could wait in five places, with 22 constants fitted to loopback ([pacing.md](pacing.md)) and to one slow network ([network-batching.md](network-batching.md)).
The server changed mode at a round trip of 400 µs, and below it polled at any load.

All figures are from `memory` participants on 32 cores with fsync, unless stated. Variants were 5 s phases of one run, so rows of one table compare, and tables do not.

## First attempt: a fraction of the commit time

Commit b4951ea put frames half a commit time apart, in both directions, and turns an eighth. It needed no measurement of the network. It lost on both kinds of network.

| Exclusive row of `flash_sale.toml --scale 0.05`, 10 busy cores | Sales/s |
|---|---|
| No waits | 132, 129 |
| Frames 1/2, turns 1/8 | 45, 63 |
| Frames 1/2 only | 56 |
| Frames 1/4, turns 1/16 | 77 |
| Frames 1/4, at most two entries awaiting a quorum | 113 |
| Frames 1/4, at most one | 56 |

On loopback the commit time is mostly fsync, which says nothing about what a packet costs, so the waits were too long. On a 1 ms link they were too short: 338,000 segments/s
saturated it, at a p50 of 143 ms for 40,000/s. And a timer on replies is at its worst beside a timer on requests: the fastest reply to a frame leaves alone, and the others wait a whole interval.

## The rule: a multiple of the round trip

Each loop pings its peers every 10 ms, inside writes that it makes anyway. At first, request frames were two mean round trips apart and turns an eighth. A request frame gets one reply frame, when its
last reply is ready, so replies need no timer.

| Source of the round trip | Verdict |
|---|---|
| The kernel's minimum (0.1.0) | Does not rise when the network queues, and needs epoll |
| The duration of read barriers | Under load they ride on entries, and so include fsync |
| **A ping between event loops** | Chosen. It also rises when the loops are short of processor time |

| 1 ms link, TLS, 40,000/s | p50, p99 (ms) | Coordinator cores | All segments/s |
|---|---|---|---|
| 0.1.0 | 104, 338 | 8.6 | 260,000 |
| Frames 2, turns 1/4 | 101, 173 | 7.2 | 224,000 |
| **Frames 2, turns 1/8** | 97, 155 | 8.3 | 268,000 |
| Frames 2, turns 1/2 | 133, 180 | 5.6 | 199,000 |
| Frames 1.5, turns 1/4 | 114, 586 | 7.9 | 268,000 |
| Frames 1, turns 1/4 | 140, 1,045 | 8.1 | 307,000 |
| Frames 2, turns 1/4, each reply sent at once | 115, 291 | 7.5 | 310,000 |
| Frames 2, no turn interval, at most two entries awaiting a quorum | 127, 230 | 8.3 | 288,000 |

| Loopback | Exclusive row, sales/s | 10,000/s with TLS: p50 (ms) | Its coordinator cores |
|---|---|---|---|
| 0.1.0 | 186 | 10.4 | 12.9 |
| No waits and no polling | 217 | 8.7 | 12.0 |
| Frames 2, no turn interval | 209 | | |
| Frames 2, turns 1/4 | 159 | 13.2 | 9.9 |
| The same, at most two entries | 143 | 14.7 | 8.9 |
| The same, at most one | | 17.0 | 8.2 |
| Frames 2, turns 1 | | 135 | 3.2 |

The last row is feedback: a ping waits for a turn at each end, so from half a round trip per turn the estimate runs to its cap.

## Small machines

On 8-core virtual machines the mean round trip is mostly scheduling delay. Each row is three machines, in order of time, so drift of the hosts is not excluded.

| | Exclusive row, sales/s | p50 at 4,000/s (ms) | Coordinator µs per checkout at 500/s |
|---|---|---|---|
| 0.1.0 | 154, 121, 101 | 11, 10, 16 | 6,900, 6,900, 6,700 |
| The mean round trip | 87, 49, 51 | 21, 19, 24 | 6,200, 6,400, 6,000 |
| And commands that nobody awaits share the next entry | 47, 68, 49 | 22, 24, 31 | 5,800, 6,000, 5,300 |
| **The shortest of 16 pings; frames 3, turns 1/4** | 95, 87, 79 | 18, 20, 23 | 6,200, 6,800, 6,100 |

So below saturation a fast network has a higher p50 than with polling, for a tenth less CPU. On a 5 ms link the last row's p50 was 167, 138 and 136 ms against 163, 156 and 153.
On a 1 ms link at 1,000/s it was 63, 99 and 132 ms against 57, 47 and 63; I did not find whether that is the hosts or the rule.

A hot row cannot afford the waits. Means of six machines, in sales/s: 137 for 0.1.0, 105 with the rule, 125 without waits, and 170 without waits and with 0.1 ms of polling. So a leader that passes a lock along
a queue now tells all leaders, which on a fast network then poll and wait for nothing. That gave 149 against 136 for 0.1.0, alternating on six machines.

## Separate machines

With SQLite at 40,000/s on 16 machines, the p50 was 227 ms for 0.1.0, 246 to 304 ms over eight settings with the mean round trip, and 308 ms in a later run in which the benchmark also spaced its branch frames. The services used 12%
more CPU by then, and single machines lost up to 21% to the host. The coordinators' interfaces carried 6.5 packets per checkout, both ways together. The kernel's TCP counters show about twice that,
because they include the tunnel's own connections.

## What batching cannot do

- **I expected sleeping to remove most of the CPU at low load. It did not.** At 500/s the coordinators still used 4.2 to 4.7 cores under every variant, on a host with much steal.
  A checkout there is about 140 segments. By count it is 21 log entries, each with three fsyncs and four Raft messages, and there is nothing to merge them with.
  Half of them are awaited by nobody, but deferring those saved only 6 to 12%.
- **The emulated link queues from about 220,000 segments/s.** Halving the turn interval should have saved 15 ms, and saved 4. With 500 connections, fewer segments need longer frame
  intervals, so no setting came near 45 ms.
- On a slow network, the holder of a contended lock is batched like any transaction. Exempting it needs a flag that travels through the services' responses.
