package dev.quorate.server.admin;

import dev.quorate.server.config.NodeEndpoint;
import java.util.List;

/** The cluster's constants and its current nodes, as one node knows them. */
public record ClusterDescription(
    String clusterId, int groupCount, int replicasPerGroup, List<NodeEndpoint> nodes) {
  public List<Integer> listNodeIds() {
    return nodes.stream().map(NodeEndpoint::id).toList();
  }
}
