# Reconnecting 400 TLS clients

Status: current.

## Problem

The independent check (`journal/decisions/verification/independent-check.md`, findings 4 and 6) saw begins of up to 3.5 s after a power loss of all nodes, 4.9 s in one group,
refusals of up to 2 s in a minority, and few commits while one link between nodes was blocked.

## Setup

Eight virtual machines of 8 cores, a round trip of at least 2 ms, TLS, fsync on: three nodes, two machines with 200 JDK-TLS clients each
(`black-box-check/ManyClients.java`, 2,000/s per machine), and three recorders at 1,500/s each. Nodes restart 2 s after a power loss, and times
count from the moment that two listen. A split cuts off one node, one recorder and 200 or 400 clients for 6 s.

These machines were kinder than the check's: the old code missed the bounds here by less. It also showed a miss that the check had not
reported, after a split heals. Each cell is the worst of one run, in seconds. The first two rows ran under a profiler.

| Code | Restarts, splits | Last election | Begin, client | Begin, one group | Process start to that client's begin | Refusal | Begin after the split |
|---|---|---|---|---|---|---|---|
| 28c1a6b | 3, 2 | 1.32 | 1.97 | **2.16** | 6.0 | **1.10** | **4.09** |
| 8c12abf: all changes below, refusal after 750 ms | 3, 2 | 0.44 | 1.51 | 1.41 | 4.9 | 0.90 | 0.78 |
| With the shedding of `journal/decisions/runtime/load-shedding.md` | 5, 3 | 0.74 | 1.07 | 0.98 | 3.6 to 4.1; 5.7 with a wiped disk | 0.82 | 0.76 |
| The same, with 4 cores for each node and each 200 clients | 2, 2 | 0.95 | 1.52 | 1.36 | 4.9 | 0.89 | 0.95 |
| Those clients, and nodes of 8 cores without BoringSSL | 1, 0 | 0.71 | 1.41 | 1.26 | 5.0 | 0.79 | |
| 3a945a5: refusal after 700 ms | 6, 3 | 0.84 | 1.22 | 1.11 | 4.0 to 5.2 | 0.83 | 0.77 |
| The same at 18,000/s per 200 clients, of which a tenth was sampled | 2, 1 | 0.58 | 1.20 | 1.18 | 4.4 | 0.77 | 0.81 |

The restart with a wiped disk counts from the moment that both intact nodes listened. No change postpones listening. The last run's 949,000
recorded transactions passed every safety check. The changes of the second row were not measured apart, so each cause gives its evidence instead.

## Causes

**Clients tried every group.** A client without a leader moved every 60 ms, and each move cost up to three handshakes. A JDK handshake is
Java cryptography, and after a restart it took three quarters of the client loops' samples. The client now remembers for a second which nodes
are silent. It moves promptly only to a group that a reachable node leads, and waits in its preferred group, whose connection its resource
needs anyway, while no group can have a leader. It also gives a presumed leader 200 ms instead of 40 before it probes the other replicas.

**Blocked connects outlived their purpose.** With a connect timeout of 3 s, every attempt of a split's last seconds completed when it healed,
and the client loops ran handshakes for 4 s. The timeout is now 600 ms, below TCP's first retransmission.

**Handshakes delayed the timer that refuses.** Their cryptography now runs on other threads, except for the key shares of the ClientHello,
about a fifth of it, which the JDK computes in the caller. The begin timeout went from 900 to 700 ms. It cannot be much lower: a leader
without a quorum answers pings until it steps down after 625 ms. A single node's isolation delayed no begin by more than 0.46 s.

**Peers queued behind clients on cold acceptor loops.** The first election ended 0.22 to 0.65 s after the nodes listened, and now 0.15 to 0.36 s. A peer
names itself in the ClientHello's server name, and other handshakes start one per turn. While the node reads its log, another thread runs
handshakes in memory.

**The leader balancer struck in the middle.** I had not suspected it. Its short delay for a new cluster also applied to a restarted one, so up to
seven of twelve groups changed leader 1.3 to 2.2 s after the nodes listened, and their clients reconnected again. That was the 2.16 s. A restarted node now
waits the usual 10 s.

**The command line verified a signed jar.** A default value loaded Bouncy Castle in every process, for 0.25 s in the profile. It is now a constant.

## One blocked link

Two leaders that cannot reach each other both keep a quorum through the third node, so nothing ends the fault. A leader whose link has missed two
acknowledgements now also sends each message for the other leader to another of that group's replicas, which forwards it once. The protocol already
tolerates duplicates. In the second half of a 10 s fault the recorders committed 9% of their usual rate before, and all of it after. Moving
the leaders to the third node would have needed agreement on whose link is at fault, and put all groups on one machine.

## Not done

| Option | Why not |
|---|---|
| Admitting no client before the elections end | Their handshakes can overlap the elections, as long as peers go first |
| One connection per node for all groups | A third of the handshakes at best, but every request would cross between a node's loops |
| Faster repeated elections | The last group's election often ends 0.3 to 0.7 s after the first. I suspect split votes between two nodes, and did not confirm it |
| An ahead-of-time cache | A node needs 2 to 5 s to listen, much of it for class loading. That is now most of the outage |

## Standby connections

When the isolated node changed every 1.2 to 1.6 s, elections took at most 0.51 s, yet begins took up to 3.22 s: after each search the client
closed its probes, and so paid for cold handshakes again at the next one. It now keeps them, and opens the missing ones 8 to 16 s after it finds
a leader. Opening them at once would triple the handshakes just after a restart of all nodes. A ping at the same interval finds a half-open one.

A standby's Hello is old, and it carries the client's evidence against a lost log. So the client sends its current position before its first
request. `journal/decisions/verification/independent-check.md` has the measured result.

## Slow handshakes

On a starved machine the search never ended. A probe without a Welcome got a parallel connection every second and was closed after three, for each group and replica. Once handshakes took over 3 s, none
completed. A replica now has at most two per group, and the oldest may take 15 s.

The test is 500 TLS clients, SQLite and three nodes on six cores, started cold at 3,000/s for 20 s and then 500/s for 30 s, on each of three machines.

| | Connections opened | Commits |
|---|---|---|
| Before | 154,000 to 252,000 | Almost none, to the end |
| After | 9,600 to 14,500 | The full rate after 19 to 29 s |

A limit per node across all groups would bound the handshakes further. I did not build it, because two handshakes that a split interrupts would then block every group until TCP retransmits.

## 4,000 connections

After a restart of three nodes with 1,334 clients in one process, on saturated cores, the search still did not converge. Every client probed all three replicas, added a second handshake to each after 1 s, and replaced that every 3 s.
All of them shared the processors, so none completed in time: the process had 9,111 open connections where 1,334 were needed.

A process now runs at most 32 handshakes with one node, and queues the rest. A queued one costs nothing to close. While that queue advances, its node counts as busy and not as silent: the client opens no other handshake, stays in its group, and prefers its previous leader.
The limit that I had rejected above is safe because a stalled handshake gives up its permit after 1 s, and a queue that has not advanced for 500 ms delays no other probe.

[The measurements](../../measurements/cluster-operations.md#reconnection) compare both. Clients in separate processes do not share a queue; they have their own processors, and the nodes' `HandshakeQueue` skips the closed ones.

## A new leader announces itself

It answers the last ping of each standby connection again, and the client adopts any answer of a higher term. That needs no new message. In two alternating pairs of runs at 40,000/s with `memory`,
`failover_p99_ms` was 667 and 778 with it, and 647 and 813 without: no gain is shown. The longest begin was 413 and 424 ms against 443 and 452, and the goodput after a restart of all nodes returned 0.5 to 1 s earlier.
