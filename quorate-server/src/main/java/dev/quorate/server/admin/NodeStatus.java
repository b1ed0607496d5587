package dev.quorate.server.admin;

import dev.quorate.raft.Role;
import dev.quorate.server.config.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's answer to a status request.
 *
 * @param zone null if the node has none or did not answer
 * @param failure why the node did not answer, or null if it did
 * @param replicasPerGroup the configured number of voters, or 0 if the node did not answer
 * @param format null if the node did not answer, or runs release 0.3
 */
public record NodeStatus(
    int nodeId,
    Address address,
    @Nullable String zone,
    @Nullable String failure,
    int replicasPerGroup,
    List<ReplicaStatus> replicas,
    @Nullable NodeFormat format) {
  public boolean isReachable() {
    return failure == null;
  }

  public long countLeaders() {
    return replicas.stream().filter(replica -> replica.role() == Role.LEADER).count();
  }
}
