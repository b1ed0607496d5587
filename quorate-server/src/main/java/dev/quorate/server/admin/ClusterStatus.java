package dev.quorate.server.admin;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.quorate.raft.Role;
import dev.quorate.server.core.RecentOutcomes;
import dev.quorate.server.core.RepairEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The answers of all nodes. They were given at slightly different times.
 *
 * @param groups indexed by group id
 */
public record ClusterStatus(String clusterId, List<NodeStatus> nodes, List<GroupStatus> groups) {
  /**
   * The share of the recent transactions whose failure is a problem, if it is at least the count.
   */
  private static final double MAX_FAILED_SHARE = 0.1;

  private static final int MIN_FAILED_COUNT = 10;

  static ClusterStatus summarizeReports(String clusterId, int groupCount, List<NodeStatus> nodes) {
    Map<Integer, List<ReplicaStatus>> replicasByGroup =
        nodes.stream()
            .flatMap(node -> node.replicas().stream())
            .collect(groupingBy(ReplicaStatus::groupId));
    List<GroupStatus> groups =
        IntStream.range(0, groupCount)
            .mapToObj(
                id -> GroupStatus.summarizeReports(id, replicasByGroup.getOrDefault(id, List.of())))
            .toList();
    return new ClusterStatus(clusterId, nodes, groups);
  }

  /**
   * Returns the leader of {@code group}, or 0. Unlike {@link GroupStatus#leaderNodeId}, it can be
   * an unreachable node, if a majority of the voters follows that.
   */
  public int findLeaderNodeId(GroupStatus group) {
    if (group.hasLeader()) {
      return group.leaderNodeId();
    }
    return nodes.stream()
        .filter(node -> !node.isReachable())
        .map(NodeStatus::nodeId)
        .filter(nodeId -> 2 * countFollowers(group, nodeId) > group.voterNodeIds().size())
        .findFirst()
        .orElse(0);
  }

  private long countFollowers(GroupStatus group, int leaderNodeId) {
    return nodes.stream()
        .filter(node -> group.voterNodeIds().contains(node.nodeId()))
        .flatMap(node -> node.replicas().stream())
        .filter(replica -> replica.groupId() == group.groupId() && replica.term() == group.term())
        .filter(
            replica -> replica.role() == Role.FOLLOWER && replica.leaderNodeId() == leaderNodeId)
        .count();
  }

  /** Also describes a group that is being added, which {@link #groups} omits. */
  GroupStatus findGroup(int groupId) {
    return groupId < groups.size()
        ? groups.get(groupId)
        : GroupStatus.summarizeReports(
            groupId,
            nodes.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.groupId() == groupId)
                .toList());
  }

  /** Returns whether a group has no {@linkplain #findLeaderNodeId leader}, reachable or not. */
  public boolean hasLeaderlessGroup() {
    return groups.stream().anyMatch(group -> findLeaderNodeId(group) == 0);
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public ClusterFormat getFormat() {
    return ClusterFormat.summarizeReports(nodes);
  }

  @JsonProperty(value = "is_repair_paused", access = JsonProperty.Access.READ_ONLY)
  public boolean isRepairPaused() {
    return RepairEpochs.isPaused(findRepairEpoch());
  }

  long findRepairEpoch() {
    return nodes.stream()
        .mapToLong(node -> node.health() instanceof NodeHealth health ? health.repairEpoch() : 0)
        .max()
        .orElse(0);
  }

  /** Returns whether every group has a reachable leader. */
  public boolean isAvailable() {
    return groups.stream().allMatch(GroupStatus::hasLeader);
  }

  /** Returns whether every node answered, and every replica votes and follows its leader. */
  public boolean isFullyReplicated() {
    return isAvailable()
        && nodes.stream().allMatch(NodeStatus::isReachable)
        && groups.stream().allMatch(this::hasAllReplicas);
  }

  /** Returns why the cluster is not healthy, the most severe reason first. */
  public List<Problem> listProblems() {
    List<Problem> problems = new ArrayList<>();
    if (hasLeaderlessGroup()) {
      problems.add(
          new Problem(
              "No leader in " + describeGroups(group -> findLeaderNodeId(group) == 0),
              "Every group has a leader"));
    }
    for (String zone : listUnreachableZones()) {
      problems.add(
          new Problem("Zone " + zone + " is unreachable", "Zone " + zone + " is reachable again"));
    }
    for (NodeStatus node : nodes) {
      if (!node.isReachable()) {
        problems.add(
            new Problem(
                "Node %d is unreachable: %s".formatted(node.nodeId(), node.failure()),
                "Node %d is no longer unreachable".formatted(node.nodeId())));
      }
    }
    if (groups.stream().anyMatch(this::hasTooFewMembers)) {
      problems.add(
          new Problem(
              "Fewer replicas than replicas_per_group in %s; run `quorate node rebalance`"
                  .formatted(describeGroups(this::hasTooFewMembers)),
              "Every group with a leader has replicas_per_group replicas"));
    }
    if (problems.isEmpty() && !isFullyReplicated()) {
      problems.add(
          new Problem(
              "A replica does not vote in " + describeGroups(group -> !hasAllReplicas(group)),
              "Every reachable replica votes"));
    }
    problems.addAll(listDuplicateProblems());
    findTransactionProblem().ifPresent(problems::add);
    // Only a leader knows a resource's instances.
    groups.stream()
        .filter(GroupStatus::hasLeader)
        .flatMap(group -> group.resources().stream())
        .forEach(resource -> problems.addAll(resource.listProblems()));
    return problems;
  }

  /** Names the groups that satisfy {@code filter}, as in "groups 1, 4". */
  public String describeGroups(Predicate<GroupStatus> filter) {
    List<String> ids =
        groups.stream().filter(filter).map(group -> String.valueOf(group.groupId())).toList();
    return (ids.size() == 1 ? "group " : "groups ") + String.join(", ", ids);
  }

  /**
   * Returns the first that applies: {@code unavailable} without a leader, {@code degraded} without
   * a replica, {@code unhealthy} with a duplicate node, failing transactions or a resource problem,
   * or {@code healthy}.
   */
  public String describeHealth() {
    if (!isFullyReplicated()) {
      return hasLeaderlessGroup() ? "unavailable" : "degraded";
    }
    return listProblems().isEmpty() ? "healthy" : "unhealthy";
  }

  String describeProblems() {
    return "groups without a leader: %s; groups with a missing replica: %s; unreachable nodes: %s"
        .formatted(
            groups.stream().filter(group -> !group.hasLeader()).map(GroupStatus::groupId).toList(),
            groups.stream()
                .filter(group -> !hasAllReplicas(group))
                .map(GroupStatus::groupId)
                .toList(),
            nodes.stream().filter(node -> !node.isReachable()).map(NodeStatus::nodeId).toList());
  }

  private NavigableSet<String> listUnreachableZones() {
    NavigableSet<String> zones = new TreeSet<>();
    nodes.stream().map(NodeStatus::zone).filter(Objects::nonNull).forEach(zones::add);
    nodes.stream()
        .filter(NodeStatus::isReachable)
        .map(NodeStatus::zone)
        .filter(Objects::nonNull)
        .forEach(zones::remove);
    return zones;
  }

  /** Without a leader, the newer process may be an empty one that excludes the only intact disk. */
  private List<Problem> listDuplicateProblems() {
    String format =
        groups.stream().allMatch(GroupStatus::hasLeader)
            ? "Two processes run as node %d; stop the older one, at %s"
            : "Two processes run as node %d, and the older one at %s is refused; keep both data directories, and stop the newer one if it has not recovered its groups";
    return nodes.stream()
        .map(NodeStatus::health)
        .filter(Objects::nonNull)
        .flatMap(health -> health.duplicateNodes().stream())
        .distinct()
        .map(
            duplicate ->
                new Problem(
                    format.formatted(duplicate.nodeId(), duplicate.refusedAddress()),
                    "No second process runs as node %d at %s"
                        .formatted(duplicate.nodeId(), duplicate.refusedAddress())))
        .toList();
  }

  /** A rollback that an application requests is no failure of the cluster. */
  private Optional<Problem> findTransactionProblem() {
    RecentOutcomes outcomes = RecentOutcomes.NONE;
    for (NodeStatus node : nodes) {
      if (node.health() instanceof NodeHealth health) {
        outcomes = outcomes.addCounts(health.recentOutcomes());
      }
    }
    long failedCount = outcomes.timedOutCount() + outcomes.refusedCount();
    if (failedCount < MIN_FAILED_COUNT || failedCount < MAX_FAILED_SHARE * outcomes.totalCount()) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "Of %d recent transactions, %d timed out and %d were refused for an overload"
                .formatted(
                    outcomes.totalCount(), outcomes.timedOutCount(), outcomes.refusedCount()),
            "Few transactions time out or are refused"));
  }

  private boolean hasAllReplicas(GroupStatus group) {
    long votingCount =
        nodes.stream()
            .flatMap(node -> node.replicas().stream())
            .filter(replica -> replica.groupId() == group.groupId())
            .filter(replica -> replica.leaderNodeId() == group.leaderNodeId())
            .filter(replica -> replica.role() == Role.LEADER || replica.role() == Role.FOLLOWER)
            .filter(replica -> !replica.isReplicationDelayed())
            .count();
    return group.learnerNodeIds().isEmpty()
        && votingCount == group.voterNodeIds().size()
        && !hasTooFewMembers(group);
  }

  private boolean hasTooFewMembers(GroupStatus group) {
    int memberCount = group.listMemberNodeIds().size();
    return group.hasLeader()
        && nodes.stream().anyMatch(node -> memberCount < node.replicasPerGroup());
  }
}
