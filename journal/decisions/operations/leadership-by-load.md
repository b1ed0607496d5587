# Leadership by load, and away from a slow node

Status: superseded by [Gray failures](gray-failures.md).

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

The gain is 1% for the main job, and each transfer is an election under load. So the first decision was to build nothing. Small deployments have few
databases, however, and gain most, so both parts now exist, with limits that leave an even load alone.

## By load

Each leader announces its group's bytes of commands per second, and changes that figure only by more than a quarter. A group's load does not depend on its leader, except in an overload,
so there is no feedback. The preferred leaders start from even counts, and a group moves only if that relieves a node by a fifth. Leaders announce a ramp at different times, which the existing
10 s of observation absorbs. Every group counts 50 kB/s more than it has, against the noise of low rates.

`quorate node rebalance` moves the same number of replicas as before, but picks the group that evens out the loads too. With two to six busy groups of twelve, all six nodes then host one;
the old order fails that test. Both parts are tested as functions. I saw one transfer by load on a running cluster, but did not measure its gain.

## Away from a slow node

Superseded by [gray-failures.md](gray-failures.md), which keeps the timer as one of its two inputs.

With about 10% of the CPU stolen, the p50 at 10,000/s was 69 ms instead of 11. The difficulty is the signal:

| Signal | Flaw |
|---|---|
| Queue delay or turn duration | Falls once the node leads nothing, so leadership returns and oscillates. It is also high on a healthy node with a busy group |
| Acknowledgement latency as a follower | Includes the network, so a distant zone looks slow. It includes the load of the groups that the node leads |
| Lateness of a timer on an idle thread; fsync latency | Nodes must exchange it, and compare it with their peers' median |

The timer was chosen. A slow disk needs no transfer, because two followers commit without it. The comparison is the last step and uses only the group's own members,
which hear from each other directly. If it changed the shared function, nodes with different reports would pass a group back and forth.

The trial stopped one node for 8 ms in every 40, at 2,000/s with `memory` participants, on each of three 8-core machines over loopback with fsync.

| Limit | Transfers | p50, p99 (ms) in the first 8 s | From 24 s to 32 s |
|---|---|---|---|
| Four times the median plus 0.5 ms (two machines) | None | 21, 40; 19, 37 | Unchanged at 24 s |
| **Twice the median plus 0.25 ms** | All four groups, and back after the recovery | 29, 52; 19, 34; 17, 35 | 18, 32; 14, 21; 15, 29 |

The first limit was a guess, and passed the simulated test, which sets the delay directly. A fifth of the time in stalls of 8 ms makes a timer only 0.8 ms late on average.
The 8 s with the transfers had a p99 of 82 to 127 ms. No other transfer happened in these runs.

The signal misses a host that steals CPU time from a virtual machine: at 15 to 20% of steal the timer was 343 us late, against a peer's 289.

## While a member is unreachable

In `mixed_faults.toml` at 40,000/s on sixteen 8-core machines, one survivor won most groups of a paused node and was overloaded for longer than the 10 s of observation.
A group whose member is unreachable now waits 0.5 s. With that, and a refusal of begins when one node is the bottleneck, the next run passed the pause; I did not try the two changes apart.
That run still failed: at its last fault, the survivor with eight groups lost 29 to 39% of its CPU time to the host, and commits stayed below 5,300/s for 20 s. No safety check failed.
A second run, whose coordinators lost 1 to 8% on average, passed with a longest outage of 1.1 s.
