# Leadership by load: modelled, not built

**Problem.** In a trial with three databases, a cluster grew from three to six nodes. Nodes 4 to 6 then did all the work, and nodes 1 to 3
idled. `LeaderBalancer` evens out the number of groups that each node leads, not their load, so the guess was that leadership should follow load.

**That guess was wrong.** Replaying `ReplicaPlan` with all three new nodes running gives groups 0 to 5 to nodes 4 to 6, and groups 6 to 11
to nodes 1 to 3. That matches the trial, in which two of the databases were in group 4. The idle nodes then have no replica of a busy
group, and no transfer of leadership can reach them. Moving replicas would help little too: two busy groups keep at most two leaders busy.

## What it could gain

A model hashes equally busy databases to 12 groups, 300 times, with today's replica placement and preferred leaders. It then moves single
leaders while that relieves the busiest nodes, or also places the replicas greedily. The figures are the mean factor by which the load of the
busiest node falls.

In one run of `checkout.toml` with one group (`memory`, 4,000/s, TLS, fsync, loopback, 10 cores of a busy machine), the followers used 0.56
and 0.61 of the leader's CPU time. The model uses 0.6; in parentheses is 0.25, which favors the transfers.

| Nodes | Databases | Moving leaders | Moving replicas too |
|---|---|---|---|
| 3 | 3 | 1.13 (1.34) | 1.13 (1.34) |
| 3 | 12 | 1.07 (1.19) | 1.08 (1.22) |
| 3 | 120 | 1.01 (1.04) | 1.02 (1.06) |
| 6 | 3 | 1.06 (1.15) | 1.14 (1.19) |
| 6 | 12 | 1.05 (1.14) | 1.28 (1.36) |
| 6 | 120 | 1.01 (1.02) | 1.07 (1.10) |

**Decision.** Leadership stays a function of the member lists. The gain is 1% for the main job, and each transfer is an election under load.
If a deployment with about a dozen busy databases needs more, `quorate node rebalance` should weigh replicas by load: that gains most, and
cannot oscillate, because an operator starts it.

## Designs considered, neither implemented

**By load.** Each leader publishes its group's command rate in its `RouteRecord`, and changes that only after a large and lasting difference.
The preferred leaders are a function of the members and those rates. A group's rate does not depend on its leader, except in an overload,
so there is no feedback. Leaders publish a ramp at different times, so the function must ignore small imbalances, and it needs a floor against
the noise of low rates.

**Away from a slow node.** This one is still worth building: with about 10% of the CPU stolen, the p50 at 10,000/s was 69 ms instead of 11.
Today a node gets no leadership *back* while it lags by 250 ms, but keeps what it has. The difficulty is the signal:

| Signal | Flaw |
|---|---|
| Queue delay or turn duration | Falls once the node leads nothing, so leadership returns and oscillates. It is also high on a healthy node with a busy group |
| Acknowledgement latency as a follower | Includes the network, so a distant zone looks slow. It includes the load of the groups that the node leads |
| Lateness of a timer on an idle thread; fsync latency | Depends least on leadership, so start here. Nodes must gossip it and compare it with their peers' median, with a backoff before a return |

The simulator has no fault that steals CPU time, which a test of the last one needs first.
