# A recovered group granted the locks of a new owner that was silent

**Found by** a model, which inferred it from [the earlier fix](simulator-03-two-owners-before-the-first-batch.md). Another model reproduced it in a unit test.

**Symptom.** A resource moved from A to B, and B granted a lock before its first batch. A lost the move in a forced recovery, could not reach B for 5 s, and granted the same lock.

**Cause.** A's `LocationInquiry` ended after 5 s, as if the silent groups had denied owning the resource.

| Option, judged on paper | Verdict |
|---|---|
| B grants nothing before its first batch | It can stall every move on SQLite. And A could accept a claim before that batch, so A would need a batch before its first grant too |
| A serves, and continues to ask | Both groups grant until the answer arrives |
| Wait only if the cluster has ever moved a resource | The lost entries can have its first move |
| **A needs the answers of all groups** | Chosen. After 5 s it refuses the claims, and the error and the status name the silent groups |

**Cost.** After a forced recovery, a resource is unusable until every group has had a leader, even in a cluster without moves. A group that has lost all replicas can be recovered from an empty log, so an operator can always end that.
The first claim of a new resource in a group that was ever recovered also waits for a group that is down. Other resources do not, once they have stored a checkpoint.

The script core/06 shows that cost: it loses the majority of two groups, recovers one, and now times out. A copy that also recovers the other passes, and `quorate status` named that group meanwhile.
A cluster without moves could be exempt if its first move had to be logged by every founding group, because any intact one could then deny all moves. That needs new replicated state, and was not built.

**Tests.** `ResourceMoveTest.recoveredSourceGrantsNoLockWhileTheNewOwnerIsUnreachable` and `recoveredGroupReportsAnUnreachableGroupAndServesOnceThatAnswers`.
They replace `recoveredGroupServesWhileAnotherStaysDown`, which required the timeout.

**What remains.** The inquiry needs format version 5.
