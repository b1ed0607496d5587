# Client batching

Status: partly superseded by [Clocking request frames by replies](frame-pacing.md).

## Problem

At 400,000 checkouts per second, each of 400 connections carries 4,000 branches per second, each an acquire and a vote. A
frame costs about 10 µs to send and as much to receive, in each direction, so a frame per request would need over 100
cores. At low load, any delay is paid six times per checkout and lengthens every lock hold.

## Options

The client core on virtual time, with a mock leader that replies after 1 ms, Poisson arrivals, and a vote 0.1 ms after
each grant. Cells are frames per branch and mean acquire latency.

| Rule | 400 branches/s | 4,000 branches/s |
|---|---|---|
| One frame per event loop turn | 2.00, 1.00 ms | 2.00, 1.00 ms |
| **Hold while a frame is unanswered, at most 1 ms** | 1.60, 1.32 ms | 0.25, 1.50 ms |
| The same, and votes wait up to 1 ms for another request | 1.37, 1.27 ms | 0.25, 1.50 ms |
| The same with 4 ms | 1.07, 1.22 ms | 0.25, 1.50 ms |
| One frame every 4 ms | 0.61, 2.96 ms | 0.06, 3.00 ms |

The first row is a worst case, because virtual time has no CPU cost and so no turn gathers several requests.

The second rule was chosen first. It sends at once on an idle connection and needs no tuning as the load changes. Delaying votes
was expected to halve the frames. It saves 14% at the lower rate and nothing at the higher, where votes already share
frames, and it adds its whole delay to every commit, which waits for the last vote. A fixed interval is the remaining
lever when system calls dominate, and commit 43ba30b replaced the second rule with an interval that grows with the
connection's request rate.

A comparison on real processes was tried and says nothing: other jobs kept the machine at a load average of 88.

## Other choices on the hot path

- All calls enter through one queue per client, also from the event loop. That costs a node and a compare-and-set per
  call, and means that a callback never re-enters a session and that a turn's calls share a frame.
- There is no timer per request. A 20 ms tick scans a session only once its earliest deadline has passed.

A loop's own calls now enter through a plain queue, and a request is encoded when it is submitted. The figures, and those
for the interval on real processes, are in [load-process-cpu.md](../../measurements/load-process-cpu.md).
