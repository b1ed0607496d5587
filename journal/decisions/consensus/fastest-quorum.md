# Replicating at once only to the fastest quorum

Status: superseded by [One batch level for every wait](../runtime/batch-level.md).

Superseded: [batch-level.md](../runtime/batch-level.md) removed it.

## Problem

At low load nothing shares an entry, and each entry cost two requests, two responses and three fsyncs. A commit needs one, one and two.

## Options

| Which follower waits | Verdict |
|---|---|
| The one with the longer ping | Ignores disks, the leader's own included |
| Its entries ride on any other write to that node | Saves packets but no fsync, and at 500/s there is such a write for most entries |
| **The one that the last race did not need** | Chosen. It measures network, disk and load together, and needs no constant of its own |

A race is an entry that leaves for all voters together. One starts whenever the deferred voter is due a heartbeat, which costs that message anyway, or has 4 KiB pending, which an fsync writes anyway.
So the rule fades out with load: at 150,000/s a group fills a block in 1 ms. If the leader's own disk loses, both followers are needed and neither waits.

## Result

| | All followers | Fastest quorum |
|---|---|---|
| 500/s on 32 cores: cores; p50 (ms); peer segments per checkout | 2.37; 8.4; 37 | 2.21; 9.1; 28 |
| The same on 8 cores | 2.33; 9.7; 34 | 2.10; 9.2; 27 |
| `memory` at 150,000/s: cores; p50 | 12.4; 29.8 | 12.5; 30.7 and 29.5 |

These are single phases, as in [wake-ups.md](../runtime/wake-ups.md). Batches of 64 KiB raised the p50 at 150,000/s to 35 ms and saved nothing.

## Costs

- A sudden stall of a member of the quorum delays one commit by 10 to 20 ms, which the other follower used to hide. So a [slow node](../operations/leadership-by-load.md) never counts toward the selection.
- A committed entry can have only two copies for 60 ms. That is the promised majority, but a forced recovery from the third replica alone loses more.
- After a leader's crash the deferred follower usually cannot win, so the election waits for one particular timer instead of the earlier of two.

## Mutations

Each of these fails `FastestQuorumTest`: never deferring; ignoring a stall, a due heartbeat, a full block, a pending read, a transfer or a slow node; selecting a voter that has not
acknowledged; counting the leader's disk before its fsync; and judging a race by entries that left before it. The last two passed my first tests. The second needs a distant follower with
a steady stream of acknowledgements, because a slow disk acknowledges in batches, between which the other follower wins anyway.
