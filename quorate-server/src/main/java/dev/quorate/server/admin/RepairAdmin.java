package dev.quorate.server.admin;

import dev.quorate.server.core.RepairEpochs;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Pauses and resumes the automatic repair of lost nodes. */
public final class RepairAdmin {
  private final AdminClient client;
  private final Duration timeout;

  public RepairAdmin(AdminClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  /**
   * Returns once a member of every quorum has stored the state. A leader asks a quorum before each
   * move, so no move starts after a pause. One that has started is finished.
   */
  public void setPaused(boolean isPaused) throws IOException {
    Retries.retryUntilTimeout(
        timeout,
        () -> {
          ClusterStatus status = client.getClusterStatus();
          long epoch = RepairEpochs.computeNextEpoch(status.findRepairEpoch(), isPaused);
          List<Integer> storedIds =
              client.listConfirmingNodeIds(
                  status.nodes().stream().filter(NodeStatus::isReachable).toList(),
                  new AdminRequest.StoreRepairEpoch(epoch));
          Predicate<GroupStatus> hasUninformedQuorum =
              group ->
                  2 * group.voterNodeIds().stream().filter(storedIds::contains).count()
                      <= group.voterNodeIds().size();
          if (status.groups().stream().anyMatch(hasUninformedQuorum)) {
            throw new IOException(
                "Only the nodes %s stored the change, which are no majority of %s; start or upgrade the others, and repeat the command"
                    .formatted(storedIds, status.describeGroups(hasUninformedQuorum)));
          }
          return storedIds;
        });
  }
}
