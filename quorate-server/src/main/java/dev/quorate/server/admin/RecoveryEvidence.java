package dev.quorate.server.admin;

import dev.quorate.raft.Role;
import dev.quorate.server.config.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the running nodes report before a forced recovery, and which nodes may be running. */
public final class RecoveryEvidence {
  private final Map<Integer, NodeStatus> statusesByNodeId = new HashMap<>();
  private final Map<Integer, Long> termsByGroupId = new HashMap<>();
  private final Map<Address, IOException> inconclusiveFailures = new LinkedHashMap<>();

  void addAnswer(NodeStatus status, ClusterDescription description) {
    statusesByNodeId.put(status.nodeId(), status);
    status.replicas().forEach(each -> termsByGroupId.merge(each.groupId(), each.term(), Math::max));
    for (int groupId = 0; groupId < description.groupTerms().size(); groupId++) {
      termsByGroupId.merge(groupId, description.groupTerms().get(groupId), Math::max);
    }
  }

  /** Only a refused connection shows that no node runs at {@code address}. */
  void addFailure(Address address, IOException cause) {
    if (!(cause instanceof ConnectException)) {
      inconclusiveFailures.put(address, cause);
    }
  }

  /** Returns the addresses at which a node may be leading any group, with their failures. */
  public Map<Address, IOException> getInconclusiveFailures() {
    return Collections.unmodifiableMap(inconclusiveFailures);
  }

  /** Returns the highest term that a node knows, by group id. */
  public Map<Integer, Long> getTermsByGroupId() {
    return Map.copyOf(termsByGroupId);
  }

  /** Returns whether a replica of {@code groupId} leads, or enough voters run to elect one. */
  public boolean hasLeaderOrQuorum(int groupId) {
    return hasLeaderOrQuorum(
        statusesByNodeId.values().stream()
            .flatMap(node -> node.replicas().stream())
            .filter(replica -> replica.groupId() == groupId)
            .toList());
  }

  static boolean hasLeaderOrQuorum(List<ReplicaStatus> replicas) {
    List<Integer> runningVoterIds =
        replicas.stream()
            .filter(replica -> replica.role() == Role.FOLLOWER || replica.role() == Role.CANDIDATE)
            .map(ReplicaStatus::nodeId)
            .toList();
    return replicas.stream()
        .anyMatch(
            replica ->
                replica.role() == Role.LEADER
                    || replica.voterNodeIds().stream().filter(runningVoterIds::contains).count()
                        > replica.voterNodeIds().size() / 2);
  }
}
