package dev.quorate.server.admin;

import dev.quorate.protocol.FormatVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * How far an upgrade has come, according to the reachable nodes.
 *
 * @param version the format version whose switch is complete
 * @param requiredVersion exceeds {@code version} once a switch has started
 * @param outdatedNodeIds the nodes that do not support the latest version
 * @param outdatedClientNames likewise, for the clients of the other nodes
 */
public record ClusterFormat(
    int version,
    int requiredVersion,
    List<Integer> outdatedNodeIds,
    List<String> outdatedClientNames) {
  static ClusterFormat summarizeReports(List<NodeStatus> nodes) {
    int version = FormatVersions.V3;
    int requiredVersion = FormatVersions.V3;
    List<Integer> nodeIds = new ArrayList<>();
    Set<String> clientNames = new TreeSet<>();
    for (NodeStatus node : nodes) {
      NodeFormat format = Objects.requireNonNullElse(node.format(), NodeFormat.UNREPORTED);
      version = Math.max(version, format.clusterVersion());
      requiredVersion = Math.max(requiredVersion, format.requiredVersion());
      clientNames.addAll(format.outdatedClientNames());
      if (node.isReachable() && format.maxVersion() < FormatVersions.LATEST) {
        nodeIds.add(node.nodeId());
      }
    }
    return new ClusterFormat(
        version, requiredVersion, List.copyOf(nodeIds), List.copyOf(clientNames));
  }

  /** Returns one sentence for each node and client that runs an earlier release. */
  public List<String> describeOutdatedProcesses() {
    return Stream.concat(
            outdatedNodeIds.stream().map(id -> "Node " + id),
            outdatedClientNames.stream().map(name -> "Client " + name))
        .map(subject -> subject + " runs an earlier release")
        .toList();
  }
}
