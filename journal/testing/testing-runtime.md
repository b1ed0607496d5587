# Testing the batch level and slow nodes

Three nodes ran as processes on eleven shared cores, with `memory` participants and fsync, at load averages of 60 to 145 on 32 cores. So the runs show safety and leader changes, and their latencies mean nothing.

## Finds

| Find | State |
|---|---|
| A client [stayed with a replaced, congested leader](../bugs/consensus/client-stays-with-congested-leader.md) | Fixed |
| A node of release 0.3 returned each group that a node in quarantine transferred. With the third node down, one group changed its leader 22 times in 20 s | Fixed: an avoided node reports a scheduling delay of 1 s, which only release 0.3 reads. In a similar run, no group then changed its leader over twice in 18 s. A node of release 0.3 ignores delays in its first 10 s, so the transfers can still recur for that long |
| If two nodes are in quarantine, `quorate status` calls both "avoided as leader", although one of them leads | Open; only the wording is wrong |

## Runs

| Run | Result |
|---|---|
| Each node in turn is stopped for 30 of every 50 ms, for 8 s | Each verdict took about 2 s. Two nodes always led, and the last got its groups back with one transfer each |
| All nodes are throttled like that for 15 s, then one is paused three times for 0.1 to 0.15 s | No verdict and no election |
| That node is paused for 4 s | One election and one return for each of its groups, without a quarantine |
| Steps between 400 and 5,500 checkouts/s, on 30 databases and on 5 | No verdict. Two groups had one election in the first run, and one group moved and returned in the second. Cold and saturated phases missed a commit share of 98%, and one begin took 2.2 s in saturation |
| All nodes on the same two cores, with `busy_poll` at its default | No election, and at most 0.44 cores for each node at 300 checkouts/s |
| Nodes of both releases with clients of release 0.3, through an upgrade, a downgrade and a kill | No safety violation. One begin took 2.1 s, in a run that exceeded the machine's capacity |
| The 13 faults of `mixed_faults.toml` in three runs of up to 88 s, at scale 0.03, 0.01 and 0.01 | Passed |
| `failover_undecided.toml` for 75 s at scale 0.03, with 9,000 open transactions | No safety violation, and every undecided transaction that was eligible committed. The commit share (93%) and the p99 (1.2 s) missed their bounds |

A first schedule of the last six faults was wrong. Restarts took 15 s, so it restored one disk before the node with the empty disk had caught up. The groups then
stopped, as they must without a majority of disks, and the checks reported the transactions that could not end.

**Not tested:** latency across the batch levels, `busy_poll` under a CPU quota, a stalled leader disk with real processes, and the Spring services' admission.
