# One batching rule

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

Each loop pings its peers every 10 ms, inside writes that it makes anyway. Request frames are two round trips apart and turns an eighth. A request frame gets one reply frame, when its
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

## What batching cannot do

- **I expected sleeping to remove most of the CPU at low load. It did not.** At 500/s the coordinators still used 4.2 to 4.7 cores under every variant, on a host with much steal.
  A checkout there is about 140 segments. By count it is 21 log entries, each with three fsyncs and four Raft messages, and there is nothing to merge them with. Only fewer entries help:
  half of them (votes, outcomes without a waiter, phase-two reports) could wait for an entry that somebody awaits.
- **The emulated link queues from about 220,000 segments/s.** Halving the turn interval should have saved 15 ms, and saved 4. With 500 connections, fewer segments need longer frame
  intervals, so no setting came near 45 ms.
- The holder of a contended lock is batched like any transaction. Exempting it needs a flag that travels through the services' responses.
