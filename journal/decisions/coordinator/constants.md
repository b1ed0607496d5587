# Constants on the request path

Status: current.

## Problem

A review of release 0.1.0 listed about 130 constants on the request path, many fitted to one network or correcting another controller. The aim was half as many.
**That aim is missed**: by the count below there are 110, against 148.

## The count

It follows the review's table: every tunable number of these mechanisms, also a factor or divisor in line, and a range as two. A value that is derived from another without
a new factor does not count. Sizes of buffers and objects, and limits on input, are in neither column. Counting the review's own table in this way gives 148.

| Mechanism | 0.1.0 | Now | What remains |
|---|---|---|---|
| Batching | 25 | 16 | Frame pacer 2, round trip and deferral 5, turn limiter 2, polling 1, contended locks 4, forgetting 1, follower 1 |
| Shedding or admission | 25 | 18 | Window 8, delay targets 4, completion meter 3, backlog 1, turn budget 1, pool queue 1 |
| Capacities | 4 | 4 | |
| Locks | 15 | 11 | Hot rows 4, priority levels 1, deadlock probes 6 |
| Between groups | 21 | 10 | Delivery window 3, links 1, tick 1, balancing 1, deadlines 4 |
| Phase two | 31 | 14 | Window and backoff 8, retries 2, participants 4 |
| Client failover | 27 | 3 | Tick, ranks of groups, standby interval |
| `Timeouts`, shared by the rows above | | 7 | |
| **The mechanisms of 0.1.0** | **148** | **83** | |
| Memory budget | | 11 | |
| Leadership by load and delay | | 8 | |
| Number of loop threads | | 6 | |
| Unlogged members | | 2 | |
| **All** | **148** | **110** | |

## Options for the failover timers

| Option | Verdict |
|---|---|
| Multiples of an election timeout that the node announces | Not built. Each multiple is a constant again, and the bounds of 1 s and 2 s do not grow with that setting |
| **Seven named time scales, each with one meaning** | Chosen. About 35 timers of the client, the leader, the links and phase two became one of them, most moving by under a third. The client's failover properties pass unchanged |
| Merging every equal value, such as all that are 100 ms | It would lower the count and couple decisions that have nothing in common |

Deleting the services' part of admission would have removed about six more, and made an overload collapse ([overload.md](../runtime/overload.md#the-backlog-of-an-outage)).

One merger did harm. Lowering a probe's timeout from 5 s to the shared 3 s made a [reconnection storm](../runtime/reconnection.md#slow-handshakes) easier to start.
