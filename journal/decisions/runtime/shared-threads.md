# Event loops that share a thread

Status: current.

## Problem

A node needs four loops at its peak. Below that, each pays for its own wake-ups and peer packets, and a message between groups changes threads.
Figures are as in [wake-ups.md](wake-ups.md), with turns limited to 2,000/s, on a host that took up to 3.7 cores. Each cell is cores, and p50 in ms.

| Checkouts/s | One thread | Two | Three |
|---|---|---|---|
| 3,000 | 3.1; 21 | 3.9; 20 | |
| 6,000 | 3.5; 39 | 4.6; 33 | 5.6; 30 |
| 10,000, on a quiet host with a pause in place of the limit | 3.4; 55 | 5.1; 25 | 6.1; 23 |
| 14,000 | | 5.3; 68 | 6.7; 55 |

No fixed count is right. Fewer threads cost no latency until one is about 85% busy.

## Options

| Option | Verdict |
|---|---|
| Fewer loops by default | Lowers the peak |
| All leaders on one node at low load | Each change of load would cause elections, and one failure would stop every group |
| One thread runs several of Netty's loops | A loop's owner is final, and the thread could not block on all their selectors |
| Moving single groups between loops | Splits the log channel, the request queue and the router, which the simulator covers |
| **Moving whole loops between threads** | Chosen. `LoopCore` does not change |

A loop takes its task queue and its clients' channels along. Peer connections stay with their thread, so loops on one thread share them, and nodes need not agree on a count:
any thread passes a message to its loop. Idle threads keep their connections open, so a sudden load waits for no handshake.

## The signal

I expected the length of a turn to be the signal. It is not: a saturated thread's turns took only 0.7 ms, because clients then send fewer frames. Without a limit on turns, utilization is no
signal either, since a thread is 60% busy at 500/s. With the limit it is 33% at 500/s, 68% at 3,000/s and 93% at 6,000/s.

Halving the threads left 0.71 to 0.75 of their time, so the prediction for fewer threads is scaled by 0.7. A node starts with all threads, because one cold thread cannot carry the peak.

## What failed

- The first version listed a new channel as the loop's before it had joined the thread. A move then deregistered it on the acceptor's thread, and nodes stopped in three of five runs.
- My test for that used the real client, and passed even when every move lost its channels: the client reconnects. It now uses raw connections, and fails for both defects.
- Deregistering a channel drops its interest in writability. Without a flush after the move, a partly sent frame waits forever; `FramedChannelTest` fails for that.
