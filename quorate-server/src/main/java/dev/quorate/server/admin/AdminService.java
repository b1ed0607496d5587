package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupStatistics;
import dev.quorate.raft.Member;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.LoopDispatcher;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's side of the admin protocol. Any thread may call it. */
public final class AdminService {
  private final NodeConfig config;
  private final LoopDispatcher loops;

  public AdminService(NodeConfig config, LoopDispatcher loops) {
    this.config = config;
    this.loops = loops;
  }

  /** Returns the result that the type of {@code request} documents. */
  public CompletableFuture<?> handleRequest(AdminRequest request) {
    return switch (request) {
      case AdminRequest.GetStatus _ -> getNodeStatus();
    };
  }

  public CompletableFuture<NodeStatus> getNodeStatus() {
    return loops
        .callOnEveryLoop(core -> core.listGroups().stream().map(this::describeReplica).toList())
        .thenApply(
            replicasByLoop ->
                new NodeStatus(
                    config.nodeId(),
                    config.getAdvertisedAddress(),
                    null,
                    replicasByLoop.stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingInt(ReplicaStatus::groupId))
                        .toList()));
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
        statistics.resources().stream().map(AdminService::describeResource).toList(),
        raft.haltReason().orElse(null));
  }

  private static ResourceStatus describeResource(GroupStatistics.ResourceStatistics resource) {
    return new ResourceStatus(
        resource.name(),
        resource.backlogCount(),
        resource.lockedKeyCount(),
        resource.parkedCount(),
        resource.waiterCount(),
        resource.instanceCount(),
        resource.lastFailure());
  }
}
