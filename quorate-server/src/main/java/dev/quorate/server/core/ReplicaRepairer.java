package dev.quorate.server.core;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.raft.Member;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.Zones;
import dev.quorate.server.wire.NodeRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rebuilds the replicas of lost nodes for the groups that one loop leads, and gives them back when
 * those nodes return. See journal/decisions/operations/automatic-repair.md.
 */
final class ReplicaRepairer {
  /** The repair delay, divided by this, limits each step and tests a returned node. */
  private static final int STEPS_PER_DELAY = 5;

  private final int nodeId;
  private final int replicaCount;
  private final long delayMs;
  private final long stepTimeoutMs;
  private final DataDirectory dataDirectory;
  private final NodeRepairState shared;
  private final ClusterDirectory directory;
  private final LoopRuntime runtime;
  private final Map<Integer, GroupRepair> repairsByGroupId = new HashMap<>();
  private boolean isQueryPending;

  ReplicaRepairer(
      NodeConfig config,
      DataDirectory dataDirectory,
      ClusterDirectory directory,
      LoopRuntime runtime) {
    nodeId = config.nodeId();
    replicaCount = config.cluster().replicasPerGroup();
    delayMs = config.runtime().repairDelay().toMillis();
    stepTimeoutMs = delayMs / STEPS_PER_DELAY;
    this.dataDirectory = dataDirectory;
    shared = dataDirectory.getRepairState();
    this.directory = directory;
    this.runtime = runtime;
  }

  /** Shortens the time for which a group has an extra voter. Call it at every tick. */
  void continueMoves(List<HostedGroup> groups, long nowMs) {
    for (HostedGroup group : groups) {
      if (directory.getRoute(group.getGroupId()).getMemberNodeIdsCount() > replicaCount
          && group.getReplica().isLeading()) {
        var _ = getRepair(group).continueMove(nowMs);
      }
    }
  }

  void runMaintenance(List<HostedGroup> groups, long nowMs) {
    List<HostedGroup> ledGroups =
        groups.stream().filter(group -> group.getReplica().isLeading()).toList();
    repairsByGroupId.keySet().retainAll(ledGroups.stream().map(HostedGroup::getGroupId).toList());
    Set<Integer> lostIds = listLostNodeIds();
    for (HostedGroup group : ledGroups) {
      GroupRepair repair = getRepair(group);
      repair.observeFollowers(nowMs);
      if (!repair.continueMove(nowMs) && isActive()) {
        repair.removeLostSurplus(lostIds::contains, nowMs);
        startMoveIfDue(group, repair, lostIds, nowMs);
      }
    }
  }

  /** Nodes of release 0.3 would neither continue a move nor pass on a pause. */
  private boolean isActive() {
    return dataDirectory.getClusterFormatVersion() >= FormatVersions.V4
        && !RepairEpochs.isPaused(dataDirectory.getRepairEpoch());
  }

  private void startMoveIfDue(
      HostedGroup group, GroupRepair repair, Set<Integer> lostIds, long nowMs) {
    var route = directory.getRoute(group.getGroupId());
    boolean mayNeedMove =
        route.getMemberNodeIdsList().stream().anyMatch(lostIds::contains)
            || route.getSubstitutionsMap().values().stream()
                .anyMatch(substitution -> isAvailable(substitution.getOriginalNodeId()));
    List<RepairPlan.Move> moves = mayNeedMove ? listMoves(repair, lostIds) : List.of();
    int position =
        IntStream.range(0, moves.size())
            .filter(index -> moves.get(index).groupId() == group.getGroupId())
            .findFirst()
            .orElse(-1);
    if (!repair.isMoveDue(position, nowMs)
        || isQueryPending
        || !canStartMove(repair, moves.get(position))) {
      return;
    }
    RepairPlan.Move move = moves.get(position);
    List<Integer> voterIds =
        group.getReplica().getStatus().membership().getVoters().stream()
            .map(Member::nodeId)
            .toList();
    isQueryPending = true;
    // This node may have been unreachable during a pause or an exclusion, unlike one of a quorum.
    var _ =
        shared
            .queryQuorum(voterIds, move.targetNodeId())
            .thenAccept(isAnswered -> runtime.execute(() -> finishQuery(repair, move, isAnswered)));
  }

  private void finishQuery(GroupRepair repair, RepairPlan.Move move, boolean isAnswered) {
    isQueryPending = false;
    if (isAnswered
        && repair.equals(repairsByGroupId.get(move.groupId()))
        && canStartMove(repair, move)) {
      repair.startMove(move);
    }
  }

  private boolean canStartMove(GroupRepair repair, RepairPlan.Move move) {
    return isActive()
        && isAvailable(move.targetNodeId())
        && repair.canStartMove(
            move,
            listLostNodeIds().contains(move.substitution().getReplacedNodeId()),
            runtime.getMonotonicTimeMs());
  }

  private List<RepairPlan.Move> listMoves(GroupRepair repair, Set<Integer> lostIds) {
    List<NodeEndpoint> endpoints = directory.listEndpoints();
    Set<Integer> availableIds =
        endpoints.stream()
            .map(NodeEndpoint::id)
            .filter(this::isAvailable)
            .collect(Collectors.toCollection(HashSet::new));
    availableIds.removeAll(repair.listAvoidedNodeIds());
    return RepairPlan.listMoves(
        directory.listRoutes(),
        new RepairPlan.Nodes(lostIds, availableIds, Zones.fromNodes(endpoints)),
        replicaCount);
  }

  private Set<Integer> listLostNodeIds() {
    return directory.listNodes().stream()
        .filter(node -> node.getIsRemoved() || shared.contacts.isSilent(node.getNodeId(), delayMs))
        .map(NodeRecord::getNodeId)
        .collect(Collectors.toSet());
  }

  /** A node that has just returned may fail again, so it gets no replica for one step timeout. */
  private boolean isAvailable(int id) {
    long nowNanos = TimeUnit.MILLISECONDS.toNanos(runtime.getMonotonicTimeMs());
    return (id == nodeId || shared.contacts.isPresent(id, stepTimeoutMs))
        && directory.findEndpoint(id) != null
        && !shared.fences.isNodeFenced(id, nowNanos)
        && dataDirectory.listExcludedNodes().stream().noneMatch(node -> node.getNodeId() == id);
  }

  private GroupRepair getRepair(HostedGroup group) {
    return repairsByGroupId.computeIfAbsent(
        group.getGroupId(), _ -> new GroupRepair(group.getReplica(), replicaCount, stepTimeoutMs));
  }
}
