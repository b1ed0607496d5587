package dev.quorate.server.admin;

import java.util.List;

/**
 * One replica's view of its group.
 *
 * @param leaderNodeId 0 if the replica knows no leader
 * @param openTransactionCount undecided transactions whose home is this group
 * @param unsettledTransactionCount transactions that are decided and await phase two
 */
public record ReplicaStatus(
    int groupId,
    int nodeId,
    ReplicaRole role,
    long term,
    int leaderNodeId,
    long appliedIndex,
    List<Integer> voterNodeIds,
    List<Integer> learnerNodeIds,
    long openTransactionCount,
    long unsettledTransactionCount,
    List<ResourceStatus> resources) {}
