package dev.quorate.server.admin;

import dev.quorate.raft.Role;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's state according to its leader or, without one, its most advanced reachable replica.
 *
 * @param leaderNodeId 0 if no reachable replica leads
 * @param recoveringNodeIds reachable replicas that neither vote nor answer yet
 */
public record GroupStatus(
    int groupId,
    int leaderNodeId,
    long term,
    List<Integer> voterNodeIds,
    List<Integer> learnerNodeIds,
    List<Integer> recoveringNodeIds,
    long openTransactionCount,
    long unsettledTransactionCount,
    List<ResourceStatus> resources) {

  static GroupStatus summarizeReports(int groupId, List<ReplicaStatus> replicas) {
    if (replicas.isEmpty()) {
      return new GroupStatus(groupId, 0, 0, List.of(), List.of(), List.of(), 0, 0, List.of());
    }
    ReplicaStatus source =
        replicas.stream()
            .max(
                Comparator.comparingLong(ReplicaStatus::term)
                    .thenComparing(replica -> replica.role() == Role.LEADER)
                    .thenComparingLong(ReplicaStatus::appliedIndex))
            .orElseThrow();
    return new GroupStatus(
        groupId,
        source.role() == Role.LEADER ? source.nodeId() : 0,
        source.term(),
        source.voterNodeIds(),
        source.learnerNodeIds(),
        replicas.stream()
            .filter(replica -> replica.role() == Role.RECOVERING)
            .map(ReplicaStatus::nodeId)
            .toList(),
        source.openTransactionCount(),
        source.unsettledTransactionCount(),
        source.resources());
  }

  /** Returns the voters, and then the learners. */
  public List<Integer> listMemberNodeIds() {
    return Stream.concat(voterNodeIds.stream(), learnerNodeIds.stream()).toList();
  }

  public boolean hasLeader() {
    return leaderNodeId != 0;
  }

  /** Returns the number of branches that await phase two, over all resources of the group. */
  public long sumBacklog() {
    return resources.stream().mapToLong(ResourceStatus::backlogCount).sum();
  }
}
