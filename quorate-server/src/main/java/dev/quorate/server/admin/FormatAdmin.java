package dev.quorate.server.admin;

import dev.quorate.protocol.FormatVersions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Switches a cluster to a later format version. Every step is idempotent. */
public final class FormatAdmin {
  private final AdminClient client;
  private final Duration timeout;

  /** {@code timeout} applies to each step, with its retries. */
  public FormatAdmin(AdminClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  /** Performs or resumes the switch to {@code version}. */
  public void enableFormatVersion(int version) throws IOException {
    ClusterStatus status = client.getClusterStatus();
    storeOnNodes(status, new AdminRequest.StoreFormatVersions(version, FormatVersions.V3));
    LeaderCaller leaders = new LeaderCaller(client, timeout);
    for (GroupStatus group : status.groups()) {
      var _ =
          leaders.callLeader(
              group.groupId(),
              new AdminRequest.LogFormatVersion(group.groupId(), version),
              SwitchProgress.class,
              SwitchProgress::isComplete);
    }
    storeOnNodes(status, new AdminRequest.StoreFormatVersions(version, version));
  }

  private void storeOnNodes(ClusterStatus status, AdminRequest request) throws IOException {
    List<NodeStatus> nodes = status.nodes().stream().filter(NodeStatus::isReachable).toList();
    List<Integer> confirmingIds = client.listConfirmingNodeIds(nodes, request);
    if (confirmingIds.size() < nodes.size()) {
      throw new IOException("Only nodes " + confirmingIds + " have stored the format version");
    }
  }
}
