package dev.quorate.server.admin;

import java.io.IOException;
import java.util.List;

/**
 * Founds the next group (G1). A group with one or two voters does not survive the loss of a disk,
 * but no client can have used it yet, so it is then discarded and founded again.
 */
final class GroupFounder {
  private final AdminClient client;
  private final int groupId;

  /** The highest term of the group in the previous status, if that showed no quorum. */
  private long termWithoutQuorum = -1;

  /** No node has a replica of this term or an earlier one. */
  private long abandonedTerm;

  GroupFounder(AdminClient client, int groupId) {
    this.client = client;
    this.groupId = groupId;
  }

  /**
   * Returns the group's id if it can elect a leader, and otherwise must be repeated. Concurrent
   * runs ask the same node, which founds the group once.
   *
   * @param status a new answer of every node, since a silent one could have a log of the group
   */
  int foundGroup(ClusterStatus status) throws IOException {
    List<ReplicaStatus> replicas =
        status.nodes().stream()
            .flatMap(node -> node.replicas().stream())
            .filter(replica -> replica.groupId() == groupId)
            .toList();
    if (groupId < status.groups().size() || RecoveryEvidence.hasLeaderOrQuorum(replicas)) {
      return groupId;
    }
    NodeStatus founder = status.nodes().getFirst();
    if (replicas.stream().allMatch(replica -> replica.voterNodeIds().isEmpty())
        && client.sendRequest(
            founder.address(),
            new AdminRequest.FoundGroup(groupId, abandonedTerm),
            Boolean.class)) {
      return groupId;
    }
    long term = replicas.stream().mapToLong(ReplicaStatus::term).max().orElse(0);
    // Nodes answer at different times, so one status can miss the founder of a concurrent run.
    if (term == termWithoutQuorum) {
      discardReplicas(status.nodes(), term);
    }
    termWithoutQuorum = term;
    throw new IOException(
        "Group %d has no quorum, and node %d does not found it; see that node's log"
            .formatted(groupId, founder.nodeId()));
  }

  private void discardReplicas(List<NodeStatus> nodes, long maxTerm) throws IOException {
    long highestTerm = maxTerm;
    boolean areAllDeleted = true;
    for (NodeStatus node : nodes) {
      long announcedTerm =
          client.sendRequest(
              node.address(), new AdminRequest.DiscardGroup(groupId, maxTerm), Long.class);
      areAllDeleted &= announcedTerm >= 0;
      highestTerm = Math.max(highestTerm, announcedTerm);
    }
    if (areAllDeleted) {
      abandonedTerm = highestTerm;
    }
  }
}
