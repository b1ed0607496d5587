package dev.quorate.testkit.fault;

import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.NodeStatus;
import dev.quorate.testkit.cluster.ClusterObserver;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.FaultTarget;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the coordinator processes that a target names at this moment. */
record TargetResolver(
    Catalog catalog, ClusterObserver observer, QuorumTracker tracker, ClusterStatus layout) {
  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(1);

  /** The nodes of a target, and the groups that they lead. */
  record Resolution(List<Integer> nodeIds, List<Integer> ledGroupIds) {}

  /** Waits briefly if the target is a leader and an election is under way. */
  Resolution resolveTarget(FaultTarget.CoordinatorTarget target) {
    if (target instanceof FaultTarget.Coordinators) {
      return createResolution(layout, listAllNodeIds());
    }
    if (target instanceof FaultTarget.Node || target instanceof FaultTarget.Zone) {
      List<Integer> nodeIds =
          layout.nodes().stream()
              .filter(node -> isNamedBy(node, target) && !tracker.isIsolated(node.nodeId()))
              .map(NodeStatus::nodeId)
              .toList();
      if (nodeIds.isEmpty()) {
        throw new IllegalStateException("no running process matches the target");
      }
      return refreshResolution(new Resolution(nodeIds, List.of()));
    }
    ClusterStatus status =
        observer
            .awaitStatus(LEADER_TIMEOUT, candidate -> findNodeId(target, candidate).isPresent())
            .orElseThrow(() -> new IllegalStateException("no process matches the target"));
    return createResolution(status, List.of(findNodeId(target, status).orElseThrow()));
  }

  /** Reads again which groups the nodes of {@code resolution} lead. */
  Resolution refreshResolution(Resolution resolution) {
    return observer
        .findStatus()
        .map(status -> createResolution(status, resolution.nodeIds()))
        .orElse(resolution);
  }

  List<Integer> listAllNodeIds() {
    return layout.nodes().stream().map(NodeStatus::nodeId).toList();
  }

  /** Lists the databases whose locks and phase two belong to the groups of {@code resolution}. */
  List<Catalog.Database> listDatabases(Resolution resolution) {
    ClusterStatus status = observer.findStatus().orElse(layout);
    return catalog.listDatabases().stream()
        .filter(database -> resolution.ledGroupIds().contains(getGroupId(status, database)))
        .toList();
  }

  private Optional<Integer> findNodeId(FaultTarget target, ClusterStatus status) {
    if (target instanceof FaultTarget.TableLeader tableLeader) {
      GroupStatus group =
          status
              .groups()
              .get(
                  getGroupId(
                      status,
                      catalog.getDatabase(catalog.getDatabaseIndex(tableLeader.table(), 0))));
      return Optional.of(group).filter(this::hasConnectedLeader).map(GroupStatus::leaderNodeId);
    }
    Optional<GroupStatus> busiestGroup =
        status.groups().stream()
            .filter(this::hasConnectedLeader)
            .max(
                Comparator.comparingLong(
                    group -> group.openTransactionCount() + group.unsettledTransactionCount()));
    if (target instanceof FaultTarget.Leader) {
      return busiestGroup.map(GroupStatus::leaderNodeId);
    }
    return busiestGroup.flatMap(
        group ->
            group.voterNodeIds().stream()
                .filter(nodeId -> nodeId != group.leaderNodeId() && !tracker.isIsolated(nodeId))
                .findFirst());
  }

  private static boolean isNamedBy(NodeStatus node, FaultTarget target) {
    return target.equals(new FaultTarget.Node(node.nodeId()))
        || (node.zone() instanceof String zone && target.equals(new FaultTarget.Zone(zone)));
  }

  private boolean hasConnectedLeader(GroupStatus group) {
    return group.hasLeader() && !tracker.isIsolated(group.leaderNodeId());
  }

  private int getGroupId(ClusterStatus status, Catalog.Database database) {
    return status.groups().stream()
        .filter(
            group ->
                group.resources().stream()
                    .anyMatch(resource -> resource.name().equals(database.name().value())))
        .map(GroupStatus::groupId)
        .findFirst()
        .orElse(database.name().computeGroupId(layout.groups().size()));
  }

  private static Resolution createResolution(ClusterStatus status, List<Integer> nodeIds) {
    return new Resolution(
        nodeIds,
        status.groups().stream()
            .filter(group -> nodeIds.contains(group.leaderNodeId()))
            .map(GroupStatus::groupId)
            .toList());
  }
}
