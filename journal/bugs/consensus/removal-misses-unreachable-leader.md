# A leader that had missed a removal made the removed node a voter

**Found by** a model that read the fix of [operator5/05](operator5-05-remove-races-with-rebalance.md).

**Symptom.** A node was cut off as `node remove` ended. A later `node rebalance` gave replicas to the removed node, which stops serving when it learns of its removal.

**Cause.** One node accepted the removal, and only gossip spread it. The fences that covered the delay were in memory, expired, and reached only reachable nodes.

**Fix.** Between two checks of all groups, the command stores a permanent exclusion on disk, at each group's leader and at a member of each of its quorums. Before every `AddReplica`, a leader fetches
the exclusions from a quorum of its voters, with the query for revocations, and sends them to the new member. So an addition precedes the second check or is refused. Plans omit excluded nodes.

| Rejected by reasoning | Why |
|---|---|
| Store the removal itself at a majority | An interrupted command leaves it at one node, from which it spreads after a rebalance. An exclusion that spreads late stops no replica |
| Replace the fences with exclusions | Two concurrent removals can drain into each other, and would exclude two nodes that are needed. The exclusion therefore follows the first check |
| Ask a majority of all nodes | After a forced recovery there is none, and replicas must be added |

**Cost.** A field in the node record, a second check of each group, and a round trip for each `AddReplica`. The command must reach half of each group's voters.
A removal that fails after the exclusion leaves a node that gets no replica; repeat the command.

**Tests.** `MembershipTest#rebalanceOmitsANodeWhoseRemovalOnlyAnUnreachableNodeKnows` and `#leaderThatHasMissedAnExclusionRefusesAStalePlan`.
