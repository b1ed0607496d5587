package dev.quorate.server.config;

import java.util.Collection;
import java.util.HashMap;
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
