package dev.quorate.server.admin;

import dev.quorate.raft.Role;
import dev.quorate.server.config.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's answer to a status request.
 *
 * @param zone null if the node has none
 * @param failure why the node did not answer, or null if it did
 * @param replicasPerGroup the configured number of voters, or 0 if the node did not answer
 * @param format null if the node did not answer, or runs release 0.3
 * @param health null in the same cases
 */
public record NodeStatus(
    int nodeId,
    Address address,
    @Nullable String zone,
    @Nullable String failure,
    int replicasPerGroup,
    List<ReplicaStatus> replicas,
    @Nullable NodeFormat format,
    @Nullable NodeHealth health) {
  public boolean isReachable() {
    return failure == null;
  }

  public boolean isSlow() {
    return health != null && health.isSlow();
  }

  public long countLeaders() {
    return replicas.stream().filter(replica -> replica.role() == Role.LEADER).count();
  }
}
