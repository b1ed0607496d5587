package dev.quorate.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.GroupInspector;
import dev.quorate.coordinator.format.ResourceLocation;
import dev.quorate.protocol.ResourceName;
import dev.quorate.raft.Member;
import dev.quorate.raft.MembershipChangeResult;
import dev.quorate.raft.Replica;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.service.FinalAudit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Adds groups by the steps of {@code GroupAdmin}, and moves resources at random, as concurrent
 * commands would. It also moves them to a group that is unavailable, which the command avoids.
 */
final class ClusterGrowth {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final History history;
  private final List<ResourceName> resourceNames;
  private final int finalGroupCount;
  private final int maxMoveGapMs;

  /** The nodes that have stored the cluster's group count. */
  private final Set<Integer> informedNodeIds = new HashSet<>();

  private int usableGroupCount;
  private boolean isMoving = true;

  ClusterGrowth(
      Scheduler scheduler,
      SimulatedCluster cluster,
      History history,
      List<ResourceName> resourceNames,
      int addedGroupCount) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.history = history;
    this.resourceNames = resourceNames;
    usableGroupCount = cluster.getGroupCount();
    finalGroupCount = usableGroupCount + addedGroupCount;
    maxMoveGapMs = scheduler.drawElement(List.of(30, 300, 1_500));
  }

  void start() {
    continueAddition();
    scheduleMove();
  }

  /** Starts no further move, and waits for the groups and the moves that have started. */
  void finishOperations(FinalAudit audit) {
    isMoving = false;
    audit.waitUntilEmpty(
        "EveryGroupIsAdded",
        () -> IntStream.range(usableGroupCount, finalGroupCount).boxed().toList());
    audit.waitUntilEmpty("EveryMoveEnds", () -> listUnfinishedMoves(cluster, resourceNames));
  }

  /** Describes each resource that is frozen, or that does not have exactly one owner. */
  static List<String> listUnfinishedMoves(
      SimulatedCluster cluster, List<ResourceName> resourceNames) {
    List<String> descriptions = new ArrayList<>();
    for (ResourceName name : resourceNames) {
      List<Integer> ownerIds = new ArrayList<>();
      for (int groupId = 0; groupId < cluster.getGroupCount(); groupId++) {
        int id = groupId;
        var state =
            cluster.findLeader(groupId).stream()
                .flatMap(node -> node.listGroups().stream())
                .filter(group -> group.getGroupId() == id)
                .map(group -> group.getCoordinator().getState())
                .findFirst()
                .orElse(null);
        if (state == null
            || (state.getLocations().findLocation(name.computeId())
                    instanceof ResourceLocation location
                && location.getIsMoving())) {
          descriptions.add(name + " may be frozen in group " + groupId);
        } else if (state.findResource(name.computeId()) != null) {
          ownerIds.add(groupId);
        }
      }
      if (ownerIds.size() != 1) {
        descriptions.add(name + " has the owners " + ownerIds);
      }
    }
    return descriptions;
  }

  private void scheduleMove() {
    scheduler.schedule(
        scheduler.drawDelayNanos(5, maxMoveGapMs),
        () -> {
          if (isMoving) {
            ResourceName name = scheduler.drawElement(resourceNames);
            int targetGroupId = scheduler.getRandom().nextInt(usableGroupCount);
            for (int groupId = 0; groupId < usableGroupCount; groupId++) {
              cluster.runOnLeader(groupId, group -> startMove(group, name, targetGroupId));
            }
            scheduleMove();
          }
        });
  }

  private void startMove(HostedGroup group, ResourceName name, int targetGroupId) {
    if (!group.getReplica().isLeading()) {
      return;
    }
    group
        .getReplica()
        .runLinearizableRead(
            () -> {
              GroupInspector inspector = group.getCoordinator().getInspector();
              GroupInspector.LocationView location = inspector.locateResource(name);
              if (isMoving && location.ownerGroupId() == group.getGroupId()) {
                history.recordNote(
                    "move of %s from %s to group %d: %s"
                        .formatted(
                            name,
                            location,
                            targetGroupId,
                            inspector.moveResource(name, location.epoch(), targetGroupId)));
              }
            });
  }

  /** Adds the groups, and moves no resource. */
  void continueAddition() {
    if (usableGroupCount == finalGroupCount) {
      return;
    } else if (usableGroupCount < cluster.getGroupCount()) {
      storeGroupCount();
    } else {
      foundGroup(usableGroupCount);
      cluster.runOnLeader(usableGroupCount, this::addReplicas);
    }
    scheduler.schedule(scheduler.drawDelayNanos(5, 60), this::continueAddition);
  }

  private void foundGroup(int groupId) {
    boolean isKnownToHaveNoLog =
        cluster.getNodes().stream()
            .allMatch(
                node ->
                    node.getProcess().isRunning()
                        && node.listGroups().stream()
                            .filter(group -> group.getGroupId() == groupId)
                            .allMatch(
                                group ->
                                    group
                                        .getReplica()
                                        .getStatus()
                                        .membership()
                                        .getVoters()
                                        .isEmpty()));
    if (isKnownToHaveNoLog) {
      cluster
          .getNodes()
          .getFirst()
          .runOnLoop(groupId, core -> core.foundGroup(groupId, /* abandonedTerm= */ 0));
    }
  }

  /** Takes the last nodes, so that in a larger cluster the founder leaves. */
  private void addReplicas(HostedGroup group) {
    Replica replica = group.getReplica();
    List<Integer> plannedIds =
        cluster.getNodes().reversed().stream()
            .limit(cluster.getConfig().replicasPerGroup())
            .map(SimulatedNode::getId)
            .toList();
    boolean isComplete =
        plannedIds.stream()
                .allMatch(
                    id ->
                        replica.addMember(id, ByteString.EMPTY) == MembershipChangeResult.COMPLETE)
            && replica.getStatus().membership().members().stream()
                .map(Member::nodeId)
                .filter(id -> !plannedIds.contains(id))
                .allMatch(id -> replica.removeMember(id) == MembershipChangeResult.COMPLETE);
    if (isComplete && group.getGroupId() == cluster.getGroupCount()) {
      informedNodeIds.clear();
      cluster.countAddedGroup();
    }
  }

  private void storeGroupCount() {
    int groupCount = cluster.getGroupCount();
    if (informedNodeIds.size() == cluster.getNodes().size()) {
      usableGroupCount = groupCount;
      history.recordNote("the cluster has " + groupCount + " groups");
      return;
    }
    for (SimulatedNode node : cluster.getNodes()) {
      node.runOnFirstLoop(
          core -> {
            var _ =
                core.storeGroupCount(groupCount)
                    .thenAccept(
                        isStored -> {
                          if (isStored && groupCount == cluster.getGroupCount()) {
                            informedNodeIds.add(node.getId());
                          }
                        });
          });
    }
  }

  /** Returns whether a group has too few replicas to survive the loss of a disk. */
  boolean isAddingGroup() {
    return cluster.getGroupCount() < finalGroupCount;
  }
}
