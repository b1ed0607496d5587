package dev.quorate.server.config;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rule that no zone holds a majority of a group's replicas. A node without a zone shares it
 * with no other node.
 */
public record Zones(Map<Integer, String> zonesByNodeId) {
  public static Zones fromNodes(Collection<NodeEndpoint> nodes) {
    Map<Integer, String> zonesByNodeId = new HashMap<>();
    for (NodeEndpoint node : nodes) {
      if (node.zone() != null) {
        zonesByNodeId.put(node.id(), node.zone());
      }
    }
    return new Zones(zonesByNodeId);
  }

  /** Throws unless the nodes of {@code cluster} can host a group under the rule. */
  public static void checkPlacement(ClusterConfig cluster) throws IOException {
    int replicaCount = cluster.replicasPerGroup();
    if (cluster.nodes().size() < replicaCount) {
      throw new IOException(
          "cluster.replicas_per_group is %d, but cluster.nodes lists only %d nodes"
              .formatted(replicaCount, cluster.nodes().size()));
    }
    Zones zones = fromNodes(cluster.nodes());
    List<Integer> memberIds = new ArrayList<>();
    for (NodeEndpoint node : cluster.nodes()) {
      if (zones.allowsMember(node.id(), memberIds, replicaCount)) {
        memberIds.add(node.id());
      }
    }
    if (memberIds.size() < replicaCount) {
      throw new IOException(
          "One of the zones %s would hold a majority of %d replicas; use more zones, or none"
              .formatted(zones.zonesByNodeId, replicaCount));
    }
  }

  /** Returns whether {@code nodeId} may be in a group with the other nodes of {@code memberIds}. */
  public boolean allowsMember(int nodeId, Collection<Integer> memberIds, int replicaCount) {
    String zone = zonesByNodeId.get(nodeId);
    long otherCount =
        memberIds.stream()
            .filter(id -> id != nodeId && zone != null && zone.equals(zonesByNodeId.get(id)))
            .count();
    return otherCount == 0 || otherCount < replicaCount / 2;
  }
}
