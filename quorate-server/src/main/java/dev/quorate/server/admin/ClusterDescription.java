package dev.quorate.server.admin;

import dev.quorate.server.config.NodeEndpoint;
import java.util.List;

/**
 * The cluster's constants, its nodes and the relative loads of its groups, as one node knows them.
 *
 * @param groupCount the founding number, by which names and business keys are assigned
 * @param excludedNodeIds see {@link AdminRequest.ExcludeNode}
 * @param groupTerms by group id, the highest term that a leader has announced
 */
public record ClusterDescription(
    String clusterId,
    int groupCount,
    int replicasPerGroup,
    List<NodeEndpoint> nodes,
    List<Integer> excludedNodeIds,
    List<Long> groupLoads,
    List<Long> groupTerms,
    long outcomeRetentionMs) {
  public List<Integer> listNodeIds() {
    return nodes.stream().map(NodeEndpoint::id).toList();
  }
}
