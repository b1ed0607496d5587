package dev.quorate.server.monitoring;

import dev.quorate.protocol.wire.GroupRoute;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.LoopCore;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the groups that keep a node from being ready. It is thread-safe. */
final class ReadinessProbe {
  /**
   * @param isReadyLocally whether this node's own state permits readiness
   * @param leaderAddresses the announced leader of a group without a replica here, or empty
   */
  private record GroupView(int groupId, boolean isReadyLocally, List<Address> leaderAddresses) {}

  private final RunningNode node;
  private Set<Integer> ledGroupIds = Set.of();
  private long queryEndNanos = System.nanoTime();

  ReadinessProbe(RunningNode node) {
    this.node = node;
  }

  /** Returns the groups that have no leader, or in which this node should vote and does not. */
  List<Integer> listUnreadyGroupIds() throws IOException {
    List<GroupView> groups = node.readEveryLoop(this::listGroupViews);
    // An announcement never expires, so only the announced leader can tell that it still leads.
    List<Address> addresses =
        groups.stream().flatMap(group -> group.leaderAddresses().stream()).toList();
    Set<Integer> confirmedIds =
        addresses.isEmpty() ? Set.of() : queryLedGroupIds(addresses, System.nanoTime());
    return groups.stream()
        .filter(
            group ->
                !group.isReadyLocally()
                    || (!group.leaderAddresses().isEmpty()
                        && !confirmedIds.contains(group.groupId())))
        .map(GroupView::groupId)
        .sorted()
        .toList();
  }

  /** Concurrent probes share one query, because they need no certificate. */
  private synchronized Set<Integer> queryLedGroupIds(List<Address> addresses, long requestNanos) {
    if (requestNanos - queryEndNanos >= 0) {
      ledGroupIds =
          new AdminClient(
                  addresses, node.credentials().get().orElse(null), RunningNode.ADMIN_TIMEOUT)
              .listSeedStatuses().stream()
                  .flatMap(status -> status.replicas().stream())
                  .filter(replica -> replica.role() == Role.LEADER)
                  .map(replica -> replica.groupId())
                  .collect(Collectors.toUnmodifiableSet());
      queryEndNanos = System.nanoTime();
    }
    return ledGroupIds;
  }

  private List<GroupView> listGroupViews(LoopCore core) {
    List<GroupRoute> routes = core.createWelcome().getTopology().getGroupsList();
    return IntStream.range(0, routes.size())
        .filter(core::ownsGroup)
        .mapToObj(groupId -> createGroupView(core, groupId, routes.get(groupId)))
        .toList();
  }

  private GroupView createGroupView(LoopCore core, int groupId, GroupRoute route) {
    HostedGroup group = core.findGroup(groupId);
    if (group == null) {
      List<Address> leaderAddresses =
          core.listNodes().stream()
              .filter(peer -> peer.id() == route.getLeaderNodeId())
              .map(NodeEndpoint::address)
              .toList();
      boolean isMember = route.getReplicaNodeIdsList().contains(node.config().nodeId());
      return new GroupView(groupId, !leaderAddresses.isEmpty() && !isMember, leaderAddresses);
    }
    ReplicaStatus status = group.getReplica().getStatus();
    boolean isVoting =
        status.leaderNodeId() != 0
            && !status.isDiskStalled()
            && (status.role() == Role.LEADER
                || (status.role() == Role.FOLLOWER && group.getReplica().hasReachedLeader()));
    return new GroupView(groupId, isVoting, List.of());
  }
}
