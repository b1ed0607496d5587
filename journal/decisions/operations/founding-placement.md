# Placement at `init`, and the status of a failing cluster

**Problem.** `init --zones a,a,a,b,b,b,c,c,c` gave 18 replicas to each of three nodes, and none to the other six. Groups took nodes in rotation and skipped a zone that they had used, so they always reached the first node of the next zone.

| Option | Verdict |
|---|---|
| Interleave the nodes by zone before the rotation | A second algorithm, and uneven if the zones differ in size |
| Fill empty groups with `ReplicaPlan` | Changes the placement of every cluster. A founder's first log entry follows from it, so two releases would disagree about clusters that were placed well |
| **Start from the rotation, and apply the moves of `node rebalance`** | Chosen. An even rotation is unchanged |

A node derives its founding groups at every start. The result is therefore stored in its metadata, and a directory without it keeps the rotation. A directory of format version 3 stores none, because release 0.3 must read the same placement.

## The status

It was `healthy` while a third of the transactions timed out. Each node now reports the outcomes of its last 5 to 10 s. Only timeouts and a node's overload refusals count. Other rollbacks do not, because a sold-out product causes as many as a broken database.
So a database that refuses every write is still not shown: the refusal happens in the service, which would have to report it.

A slow node does not change the state. One in a distant region is slow permanently, and by design.
