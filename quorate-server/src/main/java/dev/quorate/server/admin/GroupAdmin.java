package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.RequestCountView;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.raft.MembershipChangeResult;
import dev.quorate.server.config.ReplicaPlan;
import dev.quorate.server.config.Zones;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * Adds groups, and moves resources between groups, while the cluster serves. Every operation can be
 * run again after an interruption. See journal/decisions/coordinator/elastic-groups.md.
 */
public final class GroupAdmin {
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(3);

  private final AdminClient client;
  private final Duration stepTimeout;
  private final LeaderCaller leaders;

  public GroupAdmin(AdminClient client, Duration stepTimeout) {
    this.client = client;
    this.stepTimeout = stepTimeout;
    leaders = new LeaderCaller(client, stepTimeout);
  }

  /** Adds groups until the cluster has {@code groupCount}, and reports the id of each. */
  public void addGroups(int groupCount, IntConsumer progressListener) throws IOException {
    var _ = new AdminRequest.StoreGroupCount(groupCount);
    ClusterStatus status = client.getClusterStatus();
    if (status.getFormat().version() < FormatVersions.V4) {
      throw new AdminException(
          "Adding groups needs format version 4 or later; run `quorate format-version enable` first");
    } else if (groupCount < status.groups().size()) {
      throw new AdminException(
          "The cluster already has %d groups, and groups cannot be removed"
              .formatted(status.groups().size()));
    }
    storeGroupCount(status.groups().size());
    for (int groupId = status.groups().size(); groupId < groupCount; groupId++) {
      GroupFounder founder = new GroupFounder(client, groupId);
      var _ =
          Retries.retryUntilTimeout(stepTimeout, () -> founder.foundGroup(getStatusOfAllNodes()));
      placeReplicas(groupId);
      storeGroupCount(groupId + 1);
      progressListener.accept(groupId);
    }
  }

  /** Returns once {@code targetGroupId} owns the resource, and its former owner says so. */
  public void moveResource(ResourceName name, int targetGroupId) throws IOException {
    if (targetGroupId >= leaders.getGroupCount()) {
      leaders.setCachedStatus(client.getClusterStatus());
    }
    ResourceMove.moveResource(leaders, name, targetGroupId);
  }

  /**
   * Measures the resources' loads, and moves busy ones that share a group. {@code progressListener}
   * gets the name and the new group of each.
   */
  public void separateBusyResources(BiConsumer<String, Integer> progressListener)
      throws IOException {
    if (leaders.getCachedStatus().getFormat().version() < FormatVersions.V4) {
      return;
    }
    for (ResourcePlan.Move move : ResourcePlan.listMoves(sampleRequestCounts())) {
      moveResource(new ResourceName(move.resourceName()), move.targetGroupId());
      progressListener.accept(move.resourceName(), move.targetGroupId());
    }
  }

  /** A new leader counts from 0, so a sample during which a count falls is repeated. */
  private List<Map<String, Long>> sampleRequestCounts() throws IOException {
    return Retries.retryUntilTimeout(
        stepTimeout,
        () -> {
          List<Map<String, Long>> before = listAllRequestCounts();
          try {
            Thread.sleep(SAMPLE_DURATION);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while measuring the resources' loads");
          }
          List<Map<String, Long>> counts = listAllRequestCounts();
          for (int groupId = 0; groupId < before.size(); groupId++) {
            Map<String, Long> earlier = before.get(groupId);
            counts.get(groupId).replaceAll((name, count) -> count - earlier.getOrDefault(name, 0L));
            if (counts.get(groupId).values().stream().anyMatch(count -> count < 0)) {
              throw new IOException("The leader of group " + groupId + " keeps changing");
            }
          }
          return counts;
        });
  }

  private List<Map<String, Long>> listAllRequestCounts() throws IOException {
    List<Map<String, Long>> counts = new ArrayList<>();
    for (int groupId = 0; groupId < leaders.getGroupCount(); groupId++) {
      counts.add(listRequestCounts(groupId));
    }
    return counts;
  }

  private Map<String, Long> listRequestCounts(int groupId) throws IOException {
    Map<String, Long> counts = new HashMap<>();
    for (RequestCountView view :
        leaders.callLeader(new AdminRequest.ListRequestCounts(groupId), RequestCountView[].class)) {
      counts.put(view.resourceName(), view.requestCount());
    }
    return counts;
  }

  private void placeReplicas(int groupId) throws IOException {
    ClusterStatus status =
        client.waitUntil(
            each -> each.isAvailable() && each.findGroup(groupId).hasLeader(), stepTimeout);
    if (status.groups().size() > groupId) {
      return; // Another run has completed it.
    }
    leaders.setCachedStatus(status);
    ClusterDescription cluster =
        new MembershipAdmin(client, stepTimeout, _ -> {}).describeCluster();
    List<List<Integer>> members =
        new ArrayList<>(status.groups().stream().map(GroupStatus::listMemberNodeIds).toList());
    members.add(List.of());
    ReplicaPlan plan =
        new ReplicaPlan(
            members,
            Collections.nCopies(members.size(), 1L),
            MembershipAdmin.listAvailableNodeIds(status, cluster),
            cluster.replicasPerGroup(),
            Zones.fromNodes(cluster.nodes()));
    if (!plan.tryRestoreReplicaCount()) {
      throw new AdminException(plan.describeShortage());
    }
    Set<Integer> plannedNodeIds = plan.getMembers(groupId);
    for (int nodeId : plannedNodeIds) {
      waitForChange(new AdminRequest.AddReplica(groupId, nodeId));
    }
    for (int nodeId : status.findGroup(groupId).listMemberNodeIds()) {
      if (!plannedNodeIds.contains(nodeId)) {
        waitForChange(new AdminRequest.RemoveReplica(groupId, nodeId));
      }
    }
  }

  /** Every leader then accepts the ids of a group before any client can use it. */
  private void storeGroupCount(int groupCount) throws IOException {
    Retries.retryUntilTimeout(
        stepTimeout,
        () -> {
          List<NodeStatus> nodes = getStatusOfAllNodes().nodes();
          List<Integer> storedIds =
              client.listConfirmingNodeIds(nodes, new AdminRequest.StoreGroupCount(groupCount));
          if (storedIds.size() < nodes.size()) {
            throw new IOException(
                "Only the nodes %s stored the group count %d".formatted(storedIds, groupCount));
          }
          return storedIds;
        });
    leaders.setCachedStatus(client.getClusterStatus());
  }

  private ClusterStatus getStatusOfAllNodes() throws IOException {
    ClusterStatus status = client.getClusterStatus();
    List<Integer> missingIds =
        status.nodes().stream()
            .filter(node -> !node.isReachable())
            .map(NodeStatus::nodeId)
            .toList();
    if (!missingIds.isEmpty()) {
      throw new IOException(
          "Adding a group needs every node, and %s do not answer; start or remove them"
              .formatted(missingIds));
    }
    return status;
  }

  private void waitForChange(AdminRequest.ToLeader request) throws IOException {
    var _ =
        leaders.callLeader(
            request.groupId(),
            request,
            MembershipChangeResult.class,
            result -> result == MembershipChangeResult.COMPLETE);
  }
}
