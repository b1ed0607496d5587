# The cost of many groups

Status: current.

Figures are for `memory` participants on virtual AMD EPYC cores, over loopback with fsync. Each is a single run.

## Problem

With fifty branches on 14 cores, an overload committed 3,221/s with 12 groups, 1,924 with 96 and 1,264 with 192 ([the runs](../../measurements/fault-workloads-0.4.md)). I had attributed that to the fixed cost of an entry and of a message.

**Roofline.** A branch needs four messages between leaders: its enlistment, its outcome and their acknowledgements. Those share a message only if a turn has several for one pair of groups. A saturated turn has about 2,000 branches in the
whole cluster, so 144 pairs share well and 6,000 do not. One log and one channel per thread would remove the dependence, and would be a new storage format and protocol.

## Causes and changes

| Cause | Change |
|---|---|
| A loop owned a range of consecutive groups, and numbered resources get consecutive groups. So 60 resources in 192 groups used two or three of five loops | Loops take as many groups as there are nodes, in rotation. A cluster whose groups fill at most one such round keeps its layout |
| Clients without a resource spread over all groups, so 100 homes talked to 60 resource groups | The topology announces whole rounds of that rotation as the homes, and at least 12 groups. That leaves 900 of 6,000 pairs |
| A vote was relayed after 250 ms. In an overload every transaction is slower, so each branch cost two more messages and a log record just when capacity was short | While its loop refuses begins, a leader holds votes for 1.5 s. A commit that has waited 250 ms asks for them |
| A channel was 15 objects, which are not in the cache when a turn visits it | Its batch is allocated at the first command, unanswered deliveries are linked, and received ones are two bit masks |
| The generated code of a `map` field allocates at every access, even if it is empty | Replies and acknowledgements have repeated fields with the same encoding |
| A commit whose locks were 500 ms old left the compact path, only to be recorded for diagnosis | It is recorded from its slot |

## Results

`overload_fifty_branches.toml`, or the same transactions in a shorter step. No run had a safety violation.

| Run | Build | Commits/s in the step | Nodes' CPU per commit |
|---|---|---|---|
| 96 groups, 10 cores, one loop per node, 15,000/s offered | The first two changes | 1,368 | 3.1 ms |
| | Also the next three, with the hold of the first rejected option | 1,784 | 2.4 ms |
| 192 groups, 20 cores, three loops per node, scale 0.6; 1.1 cores of steal | None | 2,193 | 3.6 ms |
| The same with 0.25 cores of steal | All | 3,516, for the required 4,800 | 2.4 ms |

The changes were not timed one by one. Before them the loops were 68% busy on average and 84% at most, and afterwards 70% and 71%. So the load is even, and the window or the latency of a branch is the next limit.

`overload.toml --scale 0.3` with 192 groups on 10 cores and all changes committed 35,100/s in its step, at 122 µs each. A shorter step with 12 groups had 39,000/s and 130 µs. It missed only the p99 after the step, with 161 ms for 100.
**Below saturation, latency still grows with the groups:** that phase had a p50 of 69 ms at 12,000/s, where 12 groups have 20 ms at 10,000/s. Each turn visits every group with input, and their flushes were 18% of a node.


At full scale on 32 cores, e2b4ac1a ran the unchanged files. It also has other changes to batching and thread counts, and no older build ran beside it.

| Workload, groups | Steal in the step (cores) | Commits/s in the step; nodes' CPU per commit | Required expectations that it misses |
|---|---|---|---|
| `overload`, 192 | 0 | 164,400; 88 µs | None. The p99 is 42 ms before the step and 32 ms after it |
| Fifty branches, 12 | 1.4 | 7,270; 1.5 ms | That rate, for 8,000 |
| Fifty branches, 192 | 0.1 | 7,643; 2.0 ms | That rate |

So 192 groups commit about as much as 12, with 15 loops instead of 12 and 28% more CPU per commit. The share of the peak goodput within the step was not computed.

## Rejected

| Option | Verdict |
|---|---|
| A longer hold for all but 256 votes per second, without a signal of overload | Built and replaced. Transactions with think time gain nothing, and a failover would have six times as many votes to repeat. That cost was not measured |
| A rotation of three groups on any number of nodes | With 12 nodes and four loops, all groups that a node leads would share one loop |
| Delaying outcomes at the sender, so that they share an acknowledgement's message | An estimated 1.5% of a node, for longer lock times |

## Costs

In an overload, a participant that closes can wait 1.5 s for its votes. The diagnosis of a rollback names the last branch without a vote, where it named the first, and in an overload that branch may have voted.
If an instance and its leader both fail, up to 1.5 s of its votes are lost, and the rollbacks among them leave barriers (R3).

Nodes whose configurations list different numbers of nodes can have different layouts. That costs a hand-over between threads for each Raft message.
