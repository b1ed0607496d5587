package dev.quorate.server.admin;

import dev.quorate.coordinator.Counter;
import dev.quorate.raft.Role;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group.
 *
 * @param leaderNodeId 0 if the replica knows no leader
 * @param openTransactionCount undecided transactions whose home is this group
 * @param unsettledTransactionCount decided transactions whose outcome a resource group still lacks,
 *     plus the backlogs of this group's resources
 * @param isReplicationDelayed whether its disk stalls, its leader has not heard it, or it leads a
 *     member that needs a snapshot or does not respond
 * @param haltReason why the role is {@code HALTED}, or null
 * @param commitCountsByDurationMs see {@link dev.quorate.coordinator.GroupStatistics}
 */
public record ReplicaStatus(
    int groupId,
    int nodeId,
    Role role,
    long term,
    int leaderNodeId,
    long appliedIndex,
    List<Integer> voterNodeIds,
    List<Integer> learnerNodeIds,
    long openTransactionCount,
    long unsettledTransactionCount,
    List<ResourceStatus> resources,
    boolean isReplicationDelayed,
    @Nullable String haltReason,
    Map<Counter, Long> counters,
    Map<Long, Long> commitCountsByDurationMs) {}
