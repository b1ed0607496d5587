package dev.quorate.client.core;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ServerAddress;
import dev.quorate.protocol.wire.GroupRoute;
import dev.quorate.protocol.wire.NodeAddress;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.protocol.wire.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a client has heard about its cluster. All of it but the id and group count is a hint. */
final class ClusterView {
  static final int NO_NODE = 0;

  private final String clusterId;
  private final int groupCount;
  private final List<ServerAddress> seeds;

  /** Entries are never removed, because a stale topology may lack the only reachable node. */
  private final Map<Integer, ServerAddress> nodeAddresses = new TreeMap<>();

  private List<GroupRoute> routes = List.of();

  ClusterView(ClientConfig config, Welcome welcome) {
    clusterId = welcome.getClusterId();
    groupCount = welcome.getTopology().getGroupsCount();
    seeds = config.seeds();
    updateTopology(welcome.getTopology());
  }

  String getClusterId() {
    return clusterId;
  }

  int getGroupCount() {
    return groupCount;
  }

  void updateTopology(Topology topology) {
    for (NodeAddress node : topology.getNodesList()) {
      nodeAddresses.put(node.getNodeId(), new ServerAddress(node.getHost(), node.getPort()));
    }
    if (topology.getGroupsCount() == groupCount) {
      routes = topology.getGroupsList();
    }
  }

  int getLeaderNodeId(int groupId) {
    return routes.get(groupId).getLeaderNodeId();
  }

  @Nullable ServerAddress findAddress(int nodeId) {
    return nodeAddresses.get(nodeId);
  }

  List<ServerAddress> listReplicaAddresses(int groupId) {
    return routes.get(groupId).getReplicaNodeIdsList().stream()
        .map(nodeAddresses::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the {@code index}-th, modulo their count, of all known nodes and the seeds. */
  ServerAddress getAnyAddress(long index) {
    List<ServerAddress> addresses = new ArrayList<>(nodeAddresses.values());
    seeds.stream().filter(seed -> !nodeAddresses.containsValue(seed)).forEach(addresses::add);
    return addresses.get(Math.floorMod(index, addresses.size()));
  }
}
