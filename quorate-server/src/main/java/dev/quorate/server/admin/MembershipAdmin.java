package dev.quorate.server.admin;

import dev.quorate.raft.MembershipChangeResult;
import dev.quorate.server.config.ReplicaPlan;
import dev.quorate.server.config.Zones;
import dev.quorate.server.security.Identity;
import dev.quorate.server.security.SerialNumbers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Adds, removes and replaces nodes while the cluster serves. Every operation can be run again after
 * an interruption, and then does what remains.
 *
 * <p>Groups change one after another, which bounds the snapshot traffic. A group's new replica is a
 * voter before its old one is removed, so the group never has fewer copies than before.
 */
public final class MembershipAdmin {
  /** A replica that was added to a group, or removed from it. */
  public record Change(int groupId, int nodeId, boolean isAddition) {}

  private static final int MAX_CONFIRMATION_ATTEMPT_COUNT = 3;
  private static final int FENCE_RENEWAL_GROUP_COUNT = 64;
  private static final Duration PLAN_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final AdminClient client;
  private final Duration stepTimeout;
  private final Consumer<Change> progressListener;
  private final LeaderCaller leaders;
  private final LeaderCaller plannedChangeCaller;

  /** {@code stepTimeout} limits each step, such as the catch-up of one replica. */
  public MembershipAdmin(
      AdminClient client, Duration stepTimeout, Consumer<Change> progressListener) {
    this.client = client;
    this.stepTimeout = stepTimeout;
    this.progressListener = progressListener;
    this.leaders = new LeaderCaller(client, stepTimeout);
    this.plannedChangeCaller = new LeaderCaller(client, PLAN_CHECK_INTERVAL);
  }

  /** Asks a leader, because a node that was cut off may not know of a removal. */
  public ClusterDescription describeCluster() throws IOException {
    return leaders.callLeader(
        0, new AdminRequest.DescribeCluster(), ClusterDescription.class, result -> true);
  }

  /**
   * Tells every node, and returns once no node that lacks the revocation can grant its certificate
   * anything. The others learn it from their peers.
   */
  public void revokeCertificate(Path certificateFile) throws IOException {
    var request =
        new AdminRequest.RevokeCertificate(SerialNumbers.readRevocationId(certificateFile));
    Identity holder = SerialNumbers.readIdentity(certificateFile);
    Retries.retryUntilTimeout(
        stepTimeout,
        () -> {
          ClusterStatus status = client.getClusterStatus();
          List<Integer> storedIds = client.listConfirmingNodeIds(status.nodes(), request);
          // Only a status from after the revocation shows that no other node still leads.
          checkRevocation(
              storedIds.size() == status.nodes().size() ? status : client.getClusterStatus(),
              storedIds,
              holder);
          return storedIds;
        });
  }

  static void checkRevocation(ClusterStatus status, List<Integer> storedIds, Identity holder)
      throws IOException {
    String summary =
        "Only %d of %d nodes confirmed the revocation"
            .formatted(storedIds.size(), status.nodes().size());
    if (2 * storedIds.size() <= status.nodes().size()) {
      throw new IOException(summary + "; repeat it when a majority runs");
    }
    List<Integer> missingIds =
        status.nodes().stream()
            .map(NodeStatus::nodeId)
            .filter(nodeId -> !storedIds.contains(nodeId))
            .toList();
    Predicate<GroupStatus> hasUninformedQuorum =
        group ->
            group.voterNodeIds().isEmpty()
                ? !missingIds.isEmpty()
                : hasQuorumAmong(group, missingIds::contains);
    if (status.groups().stream().anyMatch(hasUninformedQuorum)) {
      throw new IOException(
          "%s, and the nodes %s can serve %s without them; repeat it when those run"
              .formatted(summary, missingIds, status.describeGroups(hasUninformedQuorum)));
    }
    // A peer's own answer completes a majority, so no node can verify a peer's certificate.
    if (holder instanceof Identity.Node node && !List.of(node.nodeId()).containsAll(missingIds)) {
      throw new IOException(
          "%s, and the nodes %s can accept the certificate as a peer; start or remove them, and repeat it"
              .formatted(summary, missingIds.stream().filter(id -> id != node.nodeId()).toList()));
    }
    // Any later leader learns the revocation from its quorum before it serves.
    Predicate<GroupStatus> mayHaveUninformedLeader =
        group ->
            !storedIds.contains(group.leaderNodeId())
                && group.listMemberNodeIds().stream().anyMatch(missingIds::contains);
    if (status.groups().stream().anyMatch(mayHaveUninformedLeader)) {
      throw new IOException(
          "%s, and the nodes %s may still lead %s; repeat it when a reachable node leads"
              .formatted(summary, missingIds, status.describeGroups(mayHaveUninformedLeader)));
    }
  }

  /** Gives the running node {@code nodeId} its share of the replicas. */
  public void addNode(int nodeId) throws IOException {
    do {
      waitForNode(nodeId);
    } while (!tryMoveReplicas(MembershipAdmin::planBalance));
  }

  /** Restores every group's replica count, and evens out the reachable nodes. */
  public void rebalanceReplicas() throws IOException {
    moveReplicas(MembershipAdmin::planBalance);
  }

  /** Moves the replicas of {@code nodeId}, which may be down, to other nodes and forgets it. */
  public void removeNode(int nodeId) throws IOException {
    drainAndForgetNode(nodeId, 0);
  }

  /** Like {@link #removeNode}, with the running node {@code newNodeId} taking the replicas. */
  public void replaceNode(int oldNodeId, int newNodeId) throws IOException {
    if (oldNodeId == newNodeId) {
      throw new IllegalArgumentException(
          "A node that keeps its id needs no replacement: start it with an empty data directory");
    }
    waitForNode(newNodeId);
    drainAndForgetNode(oldNodeId, newNodeId);
  }

  private void drainAndForgetNode(int nodeId, int successorId) throws IOException {
    long commandId = new SecureRandom().nextLong();
    var fence = new AdminRequest.FenceNode(nodeId, commandId);
    var forgetNode = new AdminRequest.ForgetNode(nodeId, commandId);
    for (int attemptCount = 1; ; attemptCount++) {
      moveReplicas(
          plan -> {
            plan.drainNode(nodeId, successorId);
            restoreReplicaCount(plan);
          });
      // The fence is revocable and precedes the permanent exclusion, but only reachable nodes have
      // it.
      if (confirmRemovals(fence)) {
        excludeNode(nodeId);
        if (confirmRemovals(fence)) {
          break;
        }
      }
      if (attemptCount == MAX_CONFIRMATION_ATTEMPT_COUNT) {
        throw new IOException(
            "Nodes kept restarting or reconnecting during the removal of node %d; repeat the command"
                .formatted(nodeId));
      }
    }
    var _ = leaders.callLeader(0, forgetNode, Boolean.class, result -> true);
    var _ =
        leaders.callLeader(
            0,
            new AdminRequest.DescribeCluster(),
            ClusterDescription.class,
            cluster -> !cluster.listNodeIds().contains(nodeId));
  }

  /**
   * Waits until no group has the node of {@code fence}. Returns false if a node lacked the fence
   * meanwhile, so that a concurrent command could add a replica to a group that was checked.
   */
  private boolean confirmRemovals(AdminRequest.FenceNode fence) throws IOException {
    int nodeId = fence.nodeId();
    // No leader adds a node that is not listed, and a mistyped id must remain free.
    boolean needsFence = describeCluster().listNodeIds().contains(nodeId);
    if (needsFence) {
      var _ = renewFence(fence);
    }
    int groupCount = leaders.getGroupCount();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      // The status shows a removal that an earlier run appended, although it may not have
      // committed.
      waitForChange(leaders, new AdminRequest.RemoveReplica(groupId, nodeId));
      if (needsFence
          && (groupCount - 1 - groupId) % FENCE_RENEWAL_GROUP_COUNT == 0
          && !renewFence(fence)) {
        return false;
      }
    }
    return true;
  }

  /** Returns once no leader, present or future, can give {@code nodeId} a replica. */
  private void excludeNode(int nodeId) throws IOException {
    if (!describeCluster().listNodeIds().contains(nodeId)) {
      return;
    }
    Retries.retryUntilTimeout(
        stepTimeout,
        () -> {
          List<NodeStatus> nodes =
              client.getClusterStatus().nodes().stream().filter(NodeStatus::isReachable).toList();
          List<Integer> storedIds =
              client.listConfirmingNodeIds(nodes, new AdminRequest.ExcludeNode(nodeId));
          Predicate<GroupStatus> mayAddNode =
              group ->
                  !storedIds.contains(group.leaderNodeId())
                      || hasQuorumAmong(group, id -> !storedIds.contains(id));
          ClusterStatus status = client.getClusterStatus();
          if (status.groups().stream().anyMatch(mayAddNode)) {
            throw new IOException(
                "Only the nodes %s stored the exclusion of node %d, which are too few for %s; repeat the command"
                    .formatted(storedIds, nodeId, status.describeGroups(mayAddNode)));
          }
          leaders.setCachedStatus(status);
          return storedIds;
        });
  }

  private static boolean hasQuorumAmong(GroupStatus group, Predicate<Integer> nodeIdFilter) {
    return 2 * group.voterNodeIds().stream().filter(nodeIdFilter).count()
        > group.voterNodeIds().size();
  }

  /** Sends {@code fence} to every reachable node, and returns whether all had it. */
  private boolean renewFence(AdminRequest.FenceNode fence) throws IOException {
    List<NodeStatus> nodes =
        client.waitUntil(ClusterStatus::isAvailable, stepTimeout).nodes().stream()
            .filter(NodeStatus::isReachable)
            .toList();
    return client.listConfirmingNodeIds(nodes, fence).size() == nodes.size();
  }

  private void waitForNode(int nodeId) throws IOException {
    Retries.retryUntilTimeout(
        stepTimeout,
        () -> {
          ClusterDescription cluster = describeCluster();
          if (cluster.excludedNodeIds().contains(nodeId)) {
            throw new AdminException(AdminService.formatExclusionRefusal(nodeId));
          }
          if (!listAvailableNodeIds(client.getClusterStatus(), cluster).contains(nodeId)) {
            throw new IOException(
                "Node " + nodeId + " is not running, or cannot reach the cluster");
          }
          return nodeId;
        });
  }

  private static void planBalance(ReplicaPlan plan) throws AdminException {
    restoreReplicaCount(plan);
    plan.balanceReplicas();
  }

  private static void restoreReplicaCount(ReplicaPlan plan) throws AdminException {
    if (!plan.tryRestoreReplicaCount()) {
      throw new AdminException(plan.describeShortage());
    }
  }

  private void moveReplicas(Planner planner) throws IOException {
    while (!tryMoveReplicas(planner)) {
      // Each repetition needs another change of membership from elsewhere.
    }
  }

  /** Returns false if the automatic repair or another command has outdated the plan. */
  private boolean tryMoveReplicas(Planner planner) throws IOException {
    ClusterStatus status = client.waitUntil(ClusterStatus::isAvailable, stepTimeout);
    plannedChangeCaller.setCachedStatus(status);
    ClusterDescription cluster = describeCluster();
    List<Integer> availableNodeIds = listAvailableNodeIds(status, cluster);
    ReplicaPlan plan =
        new ReplicaPlan(
            status.groups().stream().map(GroupStatus::listMemberNodeIds).toList(),
            cluster.groupLoads(),
            availableNodeIds,
            cluster.replicasPerGroup(),
            Zones.fromNodes(cluster.nodes()));
    // A member whose node was removed never votes again.
    status.groups().stream()
        .flatMap(group -> group.listMemberNodeIds().stream())
        .distinct()
        .filter(nodeId -> !cluster.listNodeIds().contains(nodeId))
        .forEach(nodeId -> plan.drainNode(nodeId, 0));
    planner.adjustPlan(plan);

    for (GroupStatus group : status.groups()) {
      group
          .learnerNodeIds()
          .forEach(nodeId -> plan.replaceUnavailableMember(group.groupId(), nodeId));
      if (!tryChangeGroup(group, plan.getMembers(group.groupId()), availableNodeIds)) {
        return false;
      }
    }
    return true;
  }

  private boolean tryChangeGroup(
      GroupStatus group, Set<Integer> plannedNodeIds, List<Integer> availableNodeIds)
      throws IOException {
    List<Change> changes = new ArrayList<>();
    plannedNodeIds.stream()
        .filter(id -> availableNodeIds.contains(id) && !group.voterNodeIds().contains(id))
        .forEach(id -> changes.add(new Change(group.groupId(), id, /* isAddition= */ true)));
    group.listMemberNodeIds().stream()
        .filter(id -> !plannedNodeIds.contains(id))
        .forEach(id -> changes.add(new Change(group.groupId(), id, /* isAddition= */ false)));
    Set<Integer> otherMemberIds = new HashSet<>(group.listMemberNodeIds());
    for (Change change : changes) {
      otherMemberIds.remove(change.nodeId());
      if (!Retries.retryUntilTimeout(stepTimeout, () -> tryMakeChange(change, otherMemberIds))) {
        return false;
      }
      if (change.isAddition()) {
        otherMemberIds.add(change.nodeId());
      }
      progressListener.accept(change);
    }
    return true;
  }

  /**
   * Returns false if {@code change} is pending and the group's other members are not {@code
   * otherMemberIds}, and throws if it is only pending.
   */
  private boolean tryMakeChange(Change change, Set<Integer> otherMemberIds) throws IOException {
    try {
      waitForChange(
          plannedChangeCaller,
          change.isAddition()
              ? new AdminRequest.AddReplica(change.groupId(), change.nodeId())
              : new AdminRequest.RemoveReplica(change.groupId(), change.nodeId()));
      return true;
    } catch (AdminException | InterruptedIOException failure) {
      throw failure;
    } catch (IOException timeout) {
      GroupStatus group = client.getClusterStatus().findGroup(change.groupId());
      Set<Integer> memberIds = new HashSet<>(group.listMemberNodeIds());
      memberIds.remove(change.nodeId());
      if (group.hasLeader() && !memberIds.equals(otherMemberIds)) {
        return false;
      }
      throw timeout.getCause() instanceof IOException cause ? cause : timeout;
    }
  }

  private static void waitForChange(LeaderCaller caller, AdminRequest.ToLeader request)
      throws IOException {
    var _ =
        caller.callLeader(
            request.groupId(),
            request,
            MembershipChangeResult.class,
            result -> result == MembershipChangeResult.COMPLETE);
  }

  static List<Integer> listAvailableNodeIds(ClusterStatus status, ClusterDescription cluster) {
    return status.nodes().stream()
        .filter(NodeStatus::isReachable)
        .map(NodeStatus::nodeId)
        .filter(cluster.listNodeIds()::contains)
        .filter(nodeId -> !cluster.excludedNodeIds().contains(nodeId))
        .toList();
  }

  @FunctionalInterface
  private interface Planner {
    void adjustPlan(ReplicaPlan plan) throws AdminException;
  }
}
