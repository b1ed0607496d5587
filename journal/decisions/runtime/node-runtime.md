# The node runtime: turns, routing and one port

Status: current.

## Problem

A node runs many groups on a few threads. A cross-CPU wake-up costs 0.07 to 0.18 ms, and between machines packets are the
scarce resource, so each turn of an event loop must end in one write per socket. The same logic must also run in the
simulator, and idle traffic must not grow with the number of nodes. The choices below were made by reasoning and checked for
correctness. None was measured against its alternative, unless a number is given.

## Decisions

**The loop is ours, the sockets are Netty's.** `ManualIoEventLoop` gives an explicit `input, finishTurn, flush` loop.
Flushing in `channelReadComplete` would flush once per socket read, not once per turn. Netty logs an exception from a task and
continues, which is wrong for a violated Raft invariant, so every call into the core is guarded and stops the node.

**No batch envelope.** The plan was one frame per peer and turn. Several small frames in one buffer are the same single write,
and let Raft encode straight into the socket's buffer.

**Loops own ranges of groups.** With `group % loops` and leaders on `group % nodes`, three loops on three nodes put all of a
node's leaders on one loop.

**Routing is announcement plus gossip.** A new leader tells every node once. Every 250 ms each node exchanges its directory with
one peer. Periodic announcements from every leader to every node would cost groups x nodes messages. `MessageRouterTest` loses 90%
of the announcements among up to 48 nodes: all converge within 12 rounds, and an idle round is then exactly one message per node. A metadata
group was rejected: it would be a master whose outage stops the routing of healthy groups.

Idle CPU of a node's threads, with 12 replicas and 2 loops per node, all nodes in one process on 12 busy shared cores (one run
of 5 s each): 38 ms/s with 3 nodes, 33 with 12 and 28 with 36. Every node led exactly 4 groups, and no group had a second election.

**Snapshots have their own connection.** Raft limits them to 4 MiB in flight per group, but three groups on a loop would put
12 MiB, about 100 ms at 1 Gbit/s, in front of a heartbeat.

**Leaders balance without talking.** The preferred leader is a function of the member lists alone. Balancing on observed
leader counts was rejected, because leaders that act on stale counts at the same time overshoot. The cost is that the groups of a
dead node are spread by elections, not evenly.

**HTTP shares the port.** A Hello starts with a zero byte and a request with a letter. A second port would need its own
setting, TLS and collision handling for every local cluster. The cost is that TLS now requests a client certificate instead of demanding one,
so that a probe can reach `/health`; the Hello and the HTTP routes enforce the roles.

## What failed

- **A moved node was never found.** The first rule was that a node refutes a stale record of itself by raising its version, as in
  SWIM. But peers send the stale record to the old address, so the node never sees it. Now the peer raises the version when it
  hears another address from the node itself.
- **A removed node that had been down reappeared in the status**, because the client merged every node's list. It now
  prefers the lists of nodes that lead something. This was found by writing the test, before it ran.
- **Empty status objects.** Turning off Jackson's getter detection, to hide helper methods, also hides record components. Six tests
  each waited a minute for a leader that existed.
- **Nodes that stopped together passed leadership back and forth** until the 3 s timeout. Each group is now handed over once.
- **The frame limit did not bound memory.** Two bytes parse into an object of about fifty, so a 16 MiB frame could become hundreds of
  megabytes. Frames above 1 MB now have their fields counted first. Found by reasoning; the fuzzer's frames are small.
- **The first profile was useless.** At 60,000 checkouts/s on a machine with a load average of 46, the run collapsed while one node's
  loops used 0.45 cores and its compiler threads at least as much. It says nothing about the runtime's limit.
