# One placement algorithm, and the status of a failing cluster

Status: current.

**Problem.** `init --zones a,a,a,b,b,b,c,c,c` gave 18 replicas to each of three nodes, and none to the other six. Groups took nodes in rotation and skipped a zone that they had used, so they always reached the first node of the next zone.

| Option | Verdict |
|---|---|
| Interleave the nodes by zone before the rotation | A second algorithm, and uneven if the zones differ in size |
| Start from the rotation, and apply the moves of `node rebalance` | The first fix. It kept two algorithms, for fear that two releases would disagree about a founder's first log entry |
| **Fill empty groups with `ReplicaPlan`** | Chosen, since the result is stored anyway. Without zones it equals the rotation |

A node derives its founding groups at every start. The result is therefore stored in its metadata, and a directory without it keeps the rotation. A directory of format version 3 stores none, because release 0.3 must read the same placement.
`init`, `node add`, `remove`, `replace`, `rebalance` and the [repair](automatic-repair.md) now all ask `ReplicaPlan`.

Single moves can stop short of equal shares: a node's groups may all have a member in the zone of the emptiest node. The plan then searches for the shortest chain of moves through other nodes.
A property test covers 3 to 15 nodes in equal zones, in any order and from any placement. They differ by at most one replica.

## The status

It was `healthy` while a third of the transactions timed out. Each node now reports the outcomes of its last 5 to 10 s. Only timeouts and a node's overload refusals count. Other rollbacks do not, because a sold-out product causes as many as a broken database.

It was also `healthy` while a database without its synchronous standby refused 1,171 transactions in 16 s. That refusal happens in the service, before any request.

| Option | Verdict |
|---|---|
| Count failed branches per resource | The refusal precedes the branch's registration, and business failures look the same |
| Fail the batches of phase two meanwhile | It would hold the locks of undos that the database can apply |
| A request of its own | Needs a call, a reply and a rate limit |
| **Add the reason to the report of phase two** | Chosen. Every bound resource has a batch each second, and the field is absent otherwise |

Batches stay with one instance, so a refusal that only another instance meets is not shown. Under load all meet it. Batches that fail for 5 s count too, which covers a database that is down, full or read-only;
the status used to wait until an order was 30 s old.

A slow node does not change the state. One in a distant region is slow permanently, and by design.
