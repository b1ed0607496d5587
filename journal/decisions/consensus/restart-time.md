# From a restart of all nodes to the first begin

Status: current.

## Problem

A begin must succeed within 2 s while a majority is reachable. After a restart of all nodes it took 2.2 to 2.6 s with a dozen TLS
clients, and with 400 the first election alone took 8.8 s.

## Setup

Three nodes, a load machine and a recorder machine, each with 8 virtual cores; 3.5 ms round trip, TLS, fsync on. The load is
`checkout.toml --participants memory --rate 4000` against the running cluster: 400 instances and 100 initiators. The recorder is
`black-box-check/record` at 200/s. One node is killed once, and all three are killed three times and restarted 2 s later. Times count from the
moment that a majority accepts connections. Each row adds to the one before, and is one run.

| Change | First begin of the load (s) | Every database commits (s) | Recorder's worst wait: client, group (s) |
|---|---|---|---|
| None | Not measured: the load never drained, and handshakes still timed out 35 s after the last restart | | |
| Redirected probes stay open | 5.3, 6.4, 7.0 | 9.5, 7.9, over 30 | no begin, 7.2 |
| BoringSSL | 1.7, 1.4, 1.1 | 4.0, 2.6, 2.4 | under 2 |
| The same again, with a profiler | 1.4, 1.4, 1.7 | 3.8, 2.7, 3.1 | 1.8, 1.9 |
| Handshakes on four loops, and listening after the replay; not measured apart | 0.43, 0.40, 0.39 | 2.8, 1.8, 1.5 | 1.1, 1.4 |
| The same at 15,000/s | 0.36, 0.52, 0.41 | 5.5, 4.6, 4.0 | 0.7, 1.1 |
| At 4,000/s with the JDK's TLS in the load process | 0.49, 0.42, 1.01 | 3.2, 2.2, 2.2 | 1.0, 1.6 |
| The same again | 0.37, 0.38, 0.69 | 3.8, 1.4, 2.7 | 0.7, 1.2 |
| The same, with the clients spread over five machines | 0.31, 0.37, 0.58 | 1.6, 1.9, 1.8 | No recorder |

With all 500 clients in one process, single begins still took up to 4.6 s. With five load machines the slowest took 1.24 s, so I attribute that to the one
process. The crash of a single node delayed no begin by more than 0.7 s at 4,000/s.

## Causes

**Every round of a leader search paid a handshake per replica.** A replica without a leader redirected and closed, and the client came
back 40 to 160 ms later. An initiator also moved to another group every 60 ms. So the election that would end the storm competed with it. A
connection that has carried only redirected pings now stays open, and a client moves ten times less often while its node knows no leader
at all. A restarted node also knows no routes, and its empty ones used to replace the client's.

**The JDK's handshake is Java code, and a new JVM interprets it.** I expected the open probes to suffice, and they did not: even 500
handshakes per node took seconds. BoringSSL needs no warm-up. It adds 6 MB to the server and nothing to `quorate-sdk`, since one
service process makes few handshakes.

**One acceptor loop then was the longest queue.** In the profile it used 1.1 s and the four handshake threads 1.0 s together, with no hot
spot: all of it was cold code. Peers waited in the same queue three times. The handshake threads are now event loops that do both.

**A node listened before it could serve.** It loaded snapshots and replayed its log after it had begun to listen, so the bound depended on
the size of its state. It now listens afterwards. Part of the last row's gain is therefore moved and not saved: from the process's start to
the first begin took 4.2, 4.0 and 3.7 s before, and 3.9, 3.9 and 2.8 s after. The cost is that a node cannot vote during its replay, which matters
if only one other replica is up. This change also exposed the quadratic snapshot load in `journal/decisions/coordinator/long-outages.md`.

**The shedder starved a caller.** With all of that, one of three runs of `black-box-check/run-locally` still failed. The cold nodes answered in 40 to 120 ms for two
seconds, the client's new shedder took that for overload and refused three quarters of the attempts for four, and one caller lost 47 times in a row. Shedding a queue under 200 ms
only after 4 s failed in 1 of 16 runs, and let a real overload oscillate. A client now sheds nothing for 10 s after it loses a leader; the leaders
still do. With that, 21 runs of 21 passed, each on a machine of its own, and the longest wait was 1.3 s. In a real overload, admission remains unfair to a caller that retries.

## From the first begin to the full goodput

At 40,000/s, 90% of the goodput took 5 s or more to return after a majority listened. I expected cold code to be the cause. But a cold start of everything, with balanced leaders and connected clients, reaches the full
rate in 2 s, and cold nodes commit over 60,000/s.

The runs are `mixed_faults.toml` cut to its power losses, with `memory`, on three coordinator and three load machines of 8 cores. Goodput is counted per second, so a time is the start of the first second that reaches 90%. It counts from the second node to listen or, in the last two rows and for the 3.4, from the third, which was up to 0.6 s later in the other runs.

| Change | Seconds |
|---|---|
| None | 5.5 |
| Room for the [backlog](../runtime/overload.md#the-backlog-of-an-outage), without a limit | 7.2, over 10 |
| The same with only the first compiler tier | Over 10 |
| The backlog yields to the leader's delay; leaders are balanced after 250 ms; no rollback of a closed transaction. Not measured apart | 3.3, 3.4 |
| Leaders are balanced at once, and the new batching | 2.5, 3.0 |
| At most two handshakes per replica; the restart follows a failover | 3.2, 2.8 |
| A new leader announces itself, and a begin gives up after half of its transaction's timeout | 2.2, 2.0 |

**One node won most groups.** Election timers expire during the replay, so whichever link comes up first decides: 7 to 12 of the 12 groups, often all three of one loop, for the next 10 s. `journal/decisions/runtime/reconnection.md` had
introduced that delay because an early transfer was a second outage for clients. Since they keep their probes open it no longer is: with the third node a second late, no group's begins waited over 0.8 s.

**Doomed work opened connections.** Each branch in flight fails after the restart, and its client then asked the transaction's home group for a rollback. That can connect 400 clients to 12 groups, and the acceptor threads were
busy for over 10 s. A transaction that is closed needs no rollback, and other rollbacks now end with the transaction's deadline.

**Doomed begins.** With a begin timeout of 5 s, the oldest begins were admitted first with a second left. One run at 10,000/s rolled back about 11,000 of them.

I tried JDK 25's ahead-of-time cache once. Its creation failed on the test kit's relative class path, and I did not repeat it.
A warm-up before listening would move time out of this measure and lengthen the outage.

### With SQLite, and the failover of one node

On 3 coordinator, 10 service and 3 load machines, **neither the 3 s nor a `failover_p99_ms` of 700 holds in every run**. After a failover, the survivors' user time rose from 25 to 60% for three seconds. I took that for the
recompilation of methods that had met a branch for the first time, and turned off that speculation. The runs alternate on the same machines, and the times count from the second node to listen.

| JVM options | `failover_p99_ms` | Seconds to 90% after a restart of all | Coordinator CPU per transaction (µs) |
|---|---|---|---|
| None | 1,001; 914; 1,054 | 2.7; 5.1; 6.0 | 283; 277; 285 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 796; 912; 697 | 2.1; 4.3; 3.1 | 276; 278; 271 |
| Those, and `CICompilerCount=2` | 853; 667 | 4.8; 3.3 | 273; 267 |

They looked free at that rate, but are not. In an overload with `memory` on three 8-core machines, the goodput was 46,000 and 42,800 against 46,900 without them, 41,000 and 45,200 against 47,700, and
29,700 and 28,000 against 33,600. A tenth of the capacity is too much for a bound that would still be missed, so they are a comment in `jvm.options`.

A failover's elections end 390 to 510 ms after the injection starts, and a checkout takes about 220 ms there, so 700 ms leaves nothing for the queue. Only a shorter election timeout or a faster checkout would help.

The slow restarts stay at 25,000 to 30,000 commits/s for two or three seconds. In a partial history of one run, transactions then took 1.2 to 2.1 s, so the room for the backlog is probably too large for cold nodes: their queue is not
in the leader's request queue, which alone limits it. On 16 other machines, adding the log's latency beyond 100 ms to `recordLeaderDelay` gave 5.4 and 5.3 s against 6.7 and 6.4 s, in alternating runs.
I did not keep that line: it still misses the bound, and the two-second promise was not checked with it. A cold start of everything took 6 to 7 s there too, so with SQLite cold code may matter after all, and
the ahead-of-time cache deserves a second attempt.

## Not done

| Option | Why not |
|---|---|
| Peers before clients | A peer is unknown until its handshake ends, and recognizing its address fails on loopback and behind address translation. Four loops seemed to make the queue short enough. That was wrong: see `journal/decisions/runtime/reconnection.md` |
| Session resumption | Ticket keys would have to survive the restart, on disk |
| An ahead-of-time cache | It would shorten the 2.2 s of class loading before the node listens, but needs a training run for each JDK. It is the next step for the total downtime |
| An immediate first election | The election timer now expires during start-up anyway |

## Limit

At 30,000/s the one load machine was saturated before any fault, and held 6 s of begins for the restarted nodes. The recorder's client still
began within 1.2 s, but one of nine probes of a single group waited **2.5 s**, 1.8 s of it after that group's election. That run predates
`journal/decisions/runtime/network-batching.md`.

The SDK's handshakes use the JDK. The benchmark's clients use BoringSSL, because they share the server's class path, unless
`--jvm-option=-Dio.netty.handler.ssl.noOpenSsl=true` is given.

## A node that led before it listened

Once followers applied their entries only every 10 ms, "every replica has applied all it knows" was rarely true under load. In 7 of 68 restarts a node
caught up over its outbound links, was given groups, and listened up to 5.7 s later. The wait now ends at the commit indexes known at startup, or as soon as the node leads a group.
