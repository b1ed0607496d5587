package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupStatistics;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.raft.Member;
import dev.quorate.raft.Role;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopDispatcher;
import dev.quorate.server.core.NodeFences;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's side of the admin protocol. Any thread may call it. */
public final class AdminService {
  /** The refusal if {@link #fetchRevocations} fails. */
  public static final String UNVERIFIED_CERTIFICATE_REFUSAL =
      "The node runs, but reaches too few nodes with intact disks to verify that the certificate is not revoked";

  private static final long REQUEST_TIMEOUT_S = 10;

  private final NodeConfig config;
  private final LoopDispatcher loops;
  private final DiagnosticLog diagnostics;
  private final Supplier<ClusterHistory> history;
  private final Supplier<NodeFormat> format;
  private final Executor background;

  public AdminService(
      NodeConfig config,
      LoopDispatcher loops,
      DiagnosticLog diagnostics,
      Supplier<ClusterHistory> history,
      Supplier<NodeFormat> format,
      Executor background) {
    this.config = config;
    this.loops = loops;
    this.diagnostics = diagnostics;
    this.history = history;
    this.format = format;
    this.background = background;
  }

  /**
   * Returns the result that the type of {@code request} documents.
   *
   * @param operatorName who asks, for the record of a conflict's resolution
   */
  public CompletableFuture<?> handleRequest(AdminRequest request, String operatorName) {
    CompletableFuture<?> result =
        switch (request) {
          case AdminRequest.GetStatus _ -> getNodeStatus();
          case AdminRequest.DescribeCluster _ -> loops.callOnLoop(0, this::describeCluster);
          case AdminRequest.GetHistory _ -> CompletableFuture.completedFuture(history.get());
          case AdminRequest.ListDecisions list ->
              CompletableFuture.completedFuture(
                  diagnostics.listDecisions(list.category(), list.maxCount()));
          case AdminRequest.FindDiagnosticRecords find ->
              CompletableFuture.supplyAsync(
                  () -> diagnostics.findRecords(find.transactionIds()), background);
          case AdminRequest.FenceNode fence ->
              loops.callOnLoop(
                  0,
                  core ->
                      core.getFences()
                          .renewFence(fence.nodeId(), fence.commandId(), core.getTimeNanos()));
          case AdminRequest.ExcludeNode exclude -> excludeNode(exclude.nodeId());
          case AdminRequest.ForgetNode forget -> forgetNode(forget);
          case AdminRequest.RevokeCertificate revoke -> revokeCertificate(revoke.serialNumber());
          case AdminRequest.StoreFormatVersions store -> storeFormatVersions(store);
          case AdminRequest.StoreRepairEpoch store -> storeRepairEpoch(store.epoch());
          case AdminRequest.FoundGroup found ->
              loops.callOnLoop(
                  loops.getLayout().getLoopIndex(found.groupId()),
                  core ->
                      core.getRequiredFormatVersion() >= FormatVersions.V4
                          && core.foundGroup(found.groupId(), found.abandonedTerm()));
          case AdminRequest.DiscardGroup discard ->
              loops.callOnLoop(
                  loops.getLayout().getLoopIndex(discard.groupId()),
                  core -> core.discardGroup(discard.groupId(), discard.maxTerm()));
          case AdminRequest.StoreGroupCount store -> storeGroupCount(store.groupCount());
          case AdminRequest.ToLeader toLeader -> callLeader(toLeader, operatorName);
        };
    return result.orTimeout(REQUEST_TIMEOUT_S, TimeUnit.SECONDS);
  }

  /** Completes with whether this node now knows the revocations that precede this call. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  public CompletableFuture<Boolean> fetchRevocations(boolean requiresMajority) {
    return loops
        .callOnLoop(0, core -> core.fetchRevocations(requiresMajority))
        .thenCompose(isCurrent -> isCurrent)
        .orTimeout(REQUEST_TIMEOUT_S, TimeUnit.SECONDS);
  }

  /** Completes with whether {@code serialNumber} is revoked already, and that is stored. */
  public CompletableFuture<Boolean> confirmKnownRevocation(String serialNumber) {
    return loops
        .callOnLoop(0, core -> core.isRevoked(serialNumber))
        .thenCompose(
            isRevoked ->
                isRevoked
                    ? revokeCertificate(serialNumber)
                    : CompletableFuture.completedFuture(false));
  }

  public CompletableFuture<NodeStatus> getNodeStatus() {
    return loops
        .callOnEveryLoop(core -> core.listGroups().stream().map(this::describeReplica).toList())
        .thenCombine(
            loops.callOnEveryLoop(NodeHealth::describeLoop),
            (replicasByLoop, healthByLoop) ->
                new NodeStatus(
                    config.nodeId(),
                    config.getAdvertisedAddress(),
                    findOwnZone(),
                    null,
                    config.cluster().replicasPerGroup(),
                    replicasByLoop.stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingInt(ReplicaStatus::groupId))
                        .toList(),
                    format.get(),
                    healthByLoop.stream().reduce(NodeHealth.UNKNOWN, NodeHealth::mergeLoop)));
  }

  /** Returns a status that has only {@code reason}, and what the Welcome has. */
  public NodeStatus createRefusedStatus(String reason) {
    return new NodeStatus(
        config.nodeId(), config.getAdvertisedAddress(), null, reason, 0, List.of(), null, null);
  }

  private @Nullable String findOwnZone() {
    return config.cluster().nodes().stream()
        .filter(node -> node.id() == config.nodeId())
        .findFirst()
        .map(NodeEndpoint::zone)
        .orElse(null);
  }

  private ClusterDescription describeCluster(LoopCore core) {
    ClusterConfig cluster = config.cluster();
    return new ClusterDescription(
        cluster.id(),
        cluster.groupCount(),
        cluster.replicasPerGroup(),
        core.listNodes(),
        core.listExcludedNodeIds(),
        core.listGroupLoads(),
        core.listGroupTerms(),
        config.coordinator().outcomeRetention().toMillis());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Boolean> revokeCertificate(String serialNumber) {
    return loops
        .callOnLoop(0, core -> core.revokeCertificate(serialNumber))
        .thenCompose(isStored -> isStored);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Boolean> storeFormatVersions(AdminRequest.StoreFormatVersions request) {
    return loops
        .callOnLoop(
            0,
            core -> core.raiseFormatVersions(request.requiredVersion(), request.clusterVersion()))
        .thenCompose(isStored -> isStored);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Boolean> storeRepairEpoch(long epoch) {
    return loops
        .callOnLoop(0, core -> core.storeRepairEpoch(epoch))
        .thenCompose(isStored -> isStored);
  }

  /** A wrong count would add a group that never starts, so the last one must have had a leader. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Boolean> storeGroupCount(int count) {
    return loops
        .callOnLoop(
            0,
            core ->
                count <= core.getGroupCount() || core.isGroupAnnounced(count - 1)
                    ? core.storeGroupCount(count)
                    : CompletableFuture.completedFuture(false))
        .thenCompose(isStored -> isStored);
  }

  /** Runs on the group's loop, so an addition that precedes a fence is visible to later checks. */
  private CompletableFuture<Object> answerLeaderRequest(
      LoopCore core, AdminRequest.ToLeader request, String operatorName, boolean mayProceed) {
    if (request.groupId() > core.getGroupCount()) {
      return refuseRequest("The cluster has no group " + request.groupId());
    }
    if (request instanceof AdminRequest.AddReplica add
        && core.getFences().isNodeFenced(add.nodeId(), core.getTimeNanos())) {
      return refuseRequest(
          "Node %d is being removed; repeat the command after `node remove`, or %d minutes after its interruption"
              .formatted(add.nodeId(), NodeFences.DURATION.toMinutes()));
    }
    if (request instanceof AdminRequest.AddReplica add
        && core.listExcludedNodeIds().contains(add.nodeId())) {
      return refuseRequest(formatExclusionRefusal(add.nodeId()));
    }
    if (!mayProceed) {
      return CompletableFuture.failedFuture(
          new IOException(
              "The node does not lead group %d, or reaches no quorum"
                  .formatted(request.groupId())));
    }
    return LeaderRequests.answerRequest(
        core, request, operatorName, config.cluster().replicasPerGroup());
  }

  static String formatExclusionRefusal(int nodeId) {
    return "Node %d gets no replica, because `node remove` has excluded it; repeat that command if it has failed"
        .formatted(nodeId);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Boolean> excludeNode(int nodeId) {
    return loops.callOnLoop(0, core -> core.excludeNode(nodeId)).thenCompose(isStored -> isStored);
  }

  /** A leader may have been unreachable during a removal, unlike one of every quorum. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Boolean> fetchExclusions(AdminRequest.AddReplica request) {
    return loops
        .callOnLoop(
            loops.getLayout().getLoopIndex(request.groupId()),
            core -> listLedVoterIds(core.findGroup(request.groupId())))
        .thenCompose(
            voterIds ->
                voterIds.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : loops
                        .callOnLoop(0, core -> core.fetchExclusions(voterIds, request.nodeId()))
                        .thenCompose(isAnswered -> isAnswered));
  }

  /** Returns no ids unless this node leads {@code group}. */
  private static List<Integer> listLedVoterIds(@Nullable HostedGroup group) {
    return group == null || !group.getReplica().isLeading()
        ? List.of()
        : group.getReplica().getStatus().membership().getVoters().stream()
            .map(Member::nodeId)
            .toList();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Boolean> forgetNode(AdminRequest.ForgetNode request) {
    return loops
        .callOnLoop(0, core -> forgetFencedNode(core, request))
        .thenCompose(answer -> answer);
  }

  private CompletableFuture<Boolean> forgetFencedNode(
      LoopCore core, AdminRequest.ForgetNode request) {
    int nodeId = request.nodeId();
    if (core.isNodeKnown(nodeId)
        && !core.getFences().isFenceCurrent(nodeId, request.commandId(), core.getTimeNanos())) {
      return refuseRequest(
          "Node %d was not removed and may have replicas again, because the command paused for %d s or node %d restarted or reconnected; repeat the command"
              .formatted(nodeId, NodeFences.RENEWAL_TIMEOUT.toSeconds(), config.nodeId()));
    }
    return core.forgetNode(nodeId)
        ? CompletableFuture.completedFuture(true)
        : refuseRequest("The cluster has no node " + nodeId);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose flattens the nested future.
  private CompletableFuture<Object> callLeader(AdminRequest.ToLeader request, String operatorName) {
    if (!loops.getLayout().containsGroup(request.groupId())) {
      return refuseRequest("The cluster has no group " + request.groupId());
    }
    CompletableFuture<Boolean> precondition =
        request instanceof AdminRequest.AddReplica add
            ? fetchExclusions(add)
            : CompletableFuture.completedFuture(true);
    return precondition
        .thenCompose(
            mayProceed ->
                loops.callOnLoop(
                    loops.getLayout().getLoopIndex(request.groupId()),
                    core -> answerLeaderRequest(core, request, operatorName, mayProceed)))
        .thenCompose(answer -> answer);
  }

  private static <T> CompletableFuture<T> refuseRequest(String reason) {
    return CompletableFuture.failedFuture(new AdminException(reason));
  }

  private ReplicaStatus describeReplica(HostedGroup group) {
    var raft = group.getReplica().getStatus();
    List<Member> members = raft.membership().members();
    GroupStatistics statistics = group.getCoordinator().getStatistics();
    return new ReplicaStatus(
        group.getGroupId(),
        config.nodeId(),
        raft.role(),
        raft.term(),
        raft.leaderNodeId(),
        raft.appliedIndex(),
        members.stream().filter(Member::isVoter).map(Member::nodeId).toList(),
        members.stream().filter(member -> !member.isVoter()).map(Member::nodeId).toList(),
        statistics.openTransactionCount(),
        statistics.resolvingTransactionCount() + statistics.getBacklogCount(),
        statistics.resources().stream()
            .map(resource -> ResourceStatus.describeResource(resource, group.getGroupId()))
            .toList(),
        raft.isDiskStalled()
            || (raft.role() == Role.FOLLOWER && !group.getReplica().hasReachedLeader())
            || raft.followers().stream()
                .anyMatch(follower -> follower.isReceivingSnapshot() || !follower.isReachable()),
        raft.haltReason().orElse(null),
        statistics.counters(),
        statistics.commitCountsByDurationMs());
  }
}
