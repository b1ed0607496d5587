# Returning a node's groups one by one

Status: current.

**Problem.** A restarted node has only followed, so the JVM has not compiled a leader's code. In `failover_undecided.toml` its groups returned together, and the p99 was 1.3 to 1.6 s for two seconds.
In another run, the node stalled for long enough to lose one of those groups in an election.

**Decision.** The groups that prefer one node are transferred at equal intervals over 12 s, in the order of their ids. Every leader computes that order from the routes, so no message is needed, and a group that cannot move delays no other.
Below 100 kB/s of commands they still move at once, as they do from a slow node and while a member is unreachable.

All runs are shortened and single, with fsync over loopback. They differ in load, so they are not a comparison.

| Version | Run | p99 of the first transfer's second (ms) | Later transfers |
|---|---|---|---|
| Four groups at once | `failover_undecided`, `memory`, scale 0.25, 10 saturated cores with a p99 of 150 ms | 925, then 488 | |
| One by one | The same at scale 0.1 with fewer slow transactions, and a p99 of 35 ms | 402, then 310 | 81, 137 and 375 |
| One by one | The same again | 641, then 434 | 132, 90 and 58 |
| One by one | `failover_backlog`, SQLite, scale 0.25, 32 idle cores, with a p99 of 35 ms | 450, then 44 | 50, 38 and 32 |

**The first transfer still stalls its group for about half a second.** It delays the checkouts that use that group, which are about 40%, where four groups affect about 85%. The cost is 9 s more with uneven leaders.

| Not built | Reason |
|---|---|
| Waiting until the node is warm | A follower never runs a leader's code |
| A warm-up of the leader's code with synthetic requests | It needs a second runtime, with sessions and channels, inside the node. It [was built later](leader-warm-up.md) |

## The return of the node

The survivors also slow down when the node reconnects: for 1.5 s to a p50 above 1 s on the saturated cores, where begins were refused. All groups capture a snapshot then, and a capture converted up to 4,096
compact participations per resource on the event loop. It now copies two arrays, and the snapshot's thread converts them. I found that by reading; my two attempts to profile a survivor failed, and its gain was not measured by itself.

After that change, the p99 at a restart is 190 to 300 ms for three or four seconds on 10 cores, and 70 to 85 ms for three seconds on 32. The new JVM shares those cores with the survivors.
**So `failover_undecided.toml` has not been shown to meet its p99.** The two shortened runs at scale 0.1 missed it; the second had 211 ms. Young collections of the nodes took 20 to 130 ms with 100,000 undecided transactions.
