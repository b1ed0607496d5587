package dev.quorate.server.config;

import dev.quorate.protocol.Limits;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What all nodes of a cluster have in common.
 *
 * @param groupCount the number of groups at the founding, which does not change when some are added
 * @param nodes for a founding node, every founding node; for a node that joins later, itself and at
 *     least one other. A running node learns the remaining addresses from its peers.
 */
public record ClusterConfig(
    String id, int groupCount, int replicasPerGroup, List<NodeEndpoint> nodes) {
  public static final int DEFAULT_GROUP_COUNT = 12;
  public static final int DEFAULT_REPLICAS_PER_GROUP = 3;
  private static final Pattern VALID_ID = Pattern.compile("[A-Za-z0-9._-]{1,64}");

  public ClusterConfig {
    Settings.require(
        VALID_ID.matcher(id).matches(),
        "id must be 1 to 64 ASCII letters, digits, '.', '_' or '-'");
    Settings.requireInRange("group_count", groupCount, 1, Limits.MAX_GROUP_COUNT);
    Settings.require(
        List.of(1, 3, 5).contains(replicasPerGroup),
        "replicas_per_group must be 1, 3 or 5, but is " + replicasPerGroup);
    nodes = List.copyOf(nodes);
    Settings.require(
        nodes.stream().map(NodeEndpoint::id).distinct().count() == nodes.size(),
        "nodes contains the same id twice");
    Settings.require(
        nodes.stream().map(NodeEndpoint::address).distinct().count() == nodes.size(),
        "nodes contains the same address twice");
  }

  /** Describes a new cluster with a random id, whose node {@code i + 1} has address {@code i}. */
  public static ClusterConfig create(
      List<Address> addresses, int groupCount, int replicasPerGroup) {
    Settings.require(
        addresses.size() >= replicasPerGroup,
        "replicas_per_group is %d, but the cluster has only %d nodes"
            .formatted(replicasPerGroup, addresses.size()));
    List<NodeEndpoint> nodes =
        IntStream.range(0, addresses.size())
            .mapToObj(index -> new NodeEndpoint(index + 1, addresses.get(index)))
            .toList();
    return new ClusterConfig(UUID.randomUUID().toString(), groupCount, replicasPerGroup, nodes);
  }

  public ClusterConfig withNodes(List<NodeEndpoint> newNodes) {
    return new ClusterConfig(id, groupCount, replicasPerGroup, newNodes);
  }

  /** Returns the address of {@code nodeId}, which {@link #nodes} must contain. */
  public Address getAddress(int nodeId) {
    return nodes.stream()
        .filter(node -> node.id() == nodeId)
        .map(NodeEndpoint::address)
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("cluster.nodes has no node with id " + nodeId));
  }
}
