# Gray failures

Status: current.

## Problem

A leader with a congested uplink kept leading, because its heartbeats still arrived and its idle timer was punctual. With `tc tbf` at 1,800 kbit/s on one of three nodes, about half of its traffic
at 100 checkouts/s, release 0.3 committed 1,154 of 2,209 transactions, and a begin took 5.8 s. A power loss of the same node costs 0.25 s. With 20% packet loss everything committed, but the p99 rose from 114 to 982 ms.
Two sets of three nodes that could not reach each other lost over a third of all transactions, although three other nodes reached both.

The floor is one election after the time that it takes to tell a fault from a stall. Collections and starved machines stall for a few hundred milliseconds, so that is about a second.

## The signal

| Option | Verdict |
|---|---|
| The leader's own time from append to commit | Ends when the node stops leading, and has no reference on a machine that is slow for everybody |
| The round trip through both event loops | Near saturation, the queue collects at whichever node is a few percent slower, or leads the busiest group. It would follow the groups to the next node |
| `TCP_INFO` | Omits the time of retransmissions, and the simulator cannot run it |
| The pings of `PeerConnection` | Two followers exchange almost none, so there is no reference. Not in the simulator either |
| **The round trip to the nearest quorum without the loops' waits, plus the idle timer's delay** | Chosen. Every node has an estimate for every member, whether it leads or not |

The first four were rejected by reasoning, and not built. The reports replace those of the scheduling delay, at 10 a second instead of 4.

The old rule reacted to 0.25 ms of scheduling delay after 10 s. The new one needs about 1 ms, and reacts to 3.5 ms within a second. The throttle of [leadership-by-load.md](leadership-by-load.md), 0.8 ms, is now
ignored. Moving away from it had lowered the p50 by a quarter at most.

## The return

A node with too little bandwidth is fast as a follower, so no passive signal tells when it has recovered. Padding its reports to a leader's traffic would, but at low rates most of that traffic is packet headers,
which the process cannot count. So a return is an experiment that costs about two slow seconds, and the quarantine spaces the experiments: 1, 4, 16 and 60 minutes. The price is that a node with a short fault leads nothing for 70 s instead of 10.

Every node judges by itself, and all honor the union of the verdicts. Otherwise a restarted peer would return the groups.

## A quarantine beside a restarted node

At full size, a node was in quarantine in most runs. When a second node then lost power 9 s after the third had restarted, all 12 groups moved to the restarted one. Its compilers took 2.4 cores, the quarantined node
was half idle, and the longest begin took 4.7 s.

| Option | Verdict |
|---|---|
| Count an unreachable member in the avoided minority | Not built. Two nodes cannot tell whose link is slow, so a node with too little bandwidth would lead half of the groups for the whole outage |
| **Suspend the quarantine of a recovered node while it is the only warm member** | Chosen. A member is warm if it reports and has run for 30 s, so a wrong return lasts no longer |

In `GrayFailureTest`, that sequence left the recovered node none of 9 groups, and now leaves it at least 3. It was not repeated at full size.

## The move

A transfer needs a round trip and then one more message through the congested link. In the first real run none had completed after 250 ms, and the followers' election moved all four groups. With packet loss, the transfers took 60 to 170 ms.

Without the followers' election, `GrayFailureTest` loses transactions at a quarter of the bandwidth and below. Without the subtraction of the loops' waits, its busy node loses its groups.

## Relays

Relaying through the target group's members fails if none is reachable, and also if the reachable ones are on the sender's side of the cut. Every peer now relays.
One failed link in a cluster of n nodes carries 1/n of a node's messages and has n copies, so it doubles them. A cut between halves multiplies them by n/2. Letting relays confirm that they reach the leader would bound that, and was not built.

## Results

Three nodes with TLS in network namespaces, 12 groups, 100 checkouts/s with four branches, 0.3 ms fsyncs, on eleven cores that other builds kept 50 to 90% busy. Single runs, so the healthy p99 varies.

| Fault of node 1 | Code | Committed | Longest begin (ms) | p99 (ms): healthy, first 5 s, later |
|---|---|---|---|---|
| 1,800 kbit/s | Before | 1,073 of 1,612 | 1,581 | 48; 5,189 over 15 s |
| | After | All | 577 | 129; 1,851; 219 |
| | After, 35 s | All | 473 | 117; 1,714; 95 |
| 1,000 kbit/s | After | All | 660 | 141; 1,731; 66 |
| 20% loss | Before | All | 270 | 48; 827 over 15 s |
| | After | All | 403 | 441; 880; 345 |
| | After, 30 s | All | 234 | 160; 735; 75 |

With nine nodes, a cut between nodes 1 to 3 and 4 to 6 lost none of 597 transactions, at a p99 of 1.2 s. Release 0.3 had lost 177 of 510.

No node was judged slow in a dozen overload runs on cores with load averages of up to 125. The balancing by load did move groups after their steps, 13 of 96 in one run, and as many again 11 s later. A steady run of ten minutes at 90% was not made.
In 80 s of `checkout.toml` just above the capacity of those cores, no node was judged slow either. One follower's election timeout expired once, and that group returned 10 s later.
