# Serving input while a turn waits

Status: current.

It changes the pause of [wake-ups.md](wake-ups.md). The limit on turns stays.

## Problem

A checkout visits a node's thread about 35 times. Each visit waited for the pause or the turn in progress, and then for the end of its own turn, which was [20 of 68 ms](frame-interval.md) on a 1 ms link.
Only half of those visits end in a write to a peer, and only such writes need the limit.

## Decision

A thread no longer sleeps through the pause. It submits its followers' entries to the log, applies commits, serves requests and writes replies as input arrives.
Appending entries and writing to peers still wait for the turn's time. Without a limit, as under a light load or a contended lock, nothing changes.
