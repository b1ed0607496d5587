package dev.quorate.testkit.workload;

import dev.quorate.protocol.Limits;
import dev.quorate.protocol.toml.TomlTable;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.RuntimeConfig;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The {@code [cluster]} table: what a workload needs of the coordinators that the benchmark starts.
 *
 * @param zones one for each node, or none
 * @param spareNodeCount how many of the last nodes start without replicas
 */
public record ClusterShape(
    List<String> zones, int spareNodeCount, int groupCount, Duration repairDelay) {
  private static final int MIN_REPAIR_DELAY_MS = 1_000;

  static ClusterShape parseTable(TomlTable table, RandomGenerator random) {
    table.checkFields("zones", "spare_node_count", "group_count", "repair_delay_s");
    return new ClusterShape(
        table.hasField("zones") ? table.getStrings("zones") : List.of(),
        table.hasField("spare_node_count")
            ? table.getInteger("spare_node_count", 0, NodeEndpoint.MAX_ID)
            : 0,
        table.hasField("group_count")
            ? table.getInteger("group_count", 1, Limits.MAX_GROUP_COUNT)
            : ClusterConfig.DEFAULT_GROUP_COUNT,
        table.hasField("repair_delay_s")
            ? Duration.ofMillis(
                RangeFields.drawTimeMs(table, "repair_delay_s", MIN_REPAIR_DELAY_MS, random))
            : RuntimeConfig.DEFAULTS.repairDelay());
  }

  /** Returns {@code cluster} without the spare nodes, as the file of a founder must have it. */
  public ClusterConfig selectFounders(ClusterConfig cluster) {
    return cluster.withNodes(cluster.nodes().subList(0, cluster.nodes().size() - spareNodeCount));
  }

  public boolean isFounder(ClusterConfig cluster, int nodeId) {
    return nodeId <= cluster.nodes().size() - spareNodeCount;
  }

  /** Like {@link ClusterConfig#create}, with these zones. */
  public ClusterConfig createConfig(List<Address> addresses, int groupCount, int replicaCount) {
    ClusterConfig config = ClusterConfig.create(addresses, groupCount, replicaCount);
    if (addresses.size() - spareNodeCount < replicaCount) {
      throw new IllegalArgumentException(
          "cluster.spare_node_count is %d, which leaves fewer than %d of the %d nodes"
              .formatted(spareNodeCount, replicaCount, addresses.size()));
    }
    if (zones.isEmpty()) {
      return config;
    }
    if (zones.size() != addresses.size()) {
      throw new IllegalArgumentException(
          "cluster.zones has %d elements, but the run has %d nodes"
              .formatted(zones.size(), addresses.size()));
    }
    return config.withNodes(
        config.nodes().stream()
            .map(node -> new NodeEndpoint(node.id(), node.address(), zones.get(node.id() - 1)))
            .toList());
  }
}
