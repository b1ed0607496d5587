package dev.quorate.server.admin;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.core.OutdatedClients;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Switches a cluster to a later format version, in idempotent steps:
 *
 * <ol>
 *   <li>The nodes store that they require it, so the previous release no longer opens their data.
 *   <li>Each group logs the switch, which ends its sessions with outdated clients.
 *   <li>Each group settles the undos and confirms that such a client may have received.
 *   <li>The nodes store that the switch is complete, and announce the version to their clients.
 * </ol>
 */
public final class FormatAdmin {
  private final AdminClient client;
  private final Duration timeout;

  /** {@code timeout} applies to each request, with its retries. */
  public FormatAdmin(AdminClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  /**
   * Performs or resumes the switch to {@code version}.
   *
   * @throws AdminException if a precondition fails; nothing has changed then
   */
  public void enableFormatVersion(int version) throws IOException {
    FormatVersions.requireSupported(version);
    LeaderCaller leaders = new LeaderCaller(client, timeout);
    ClusterStatus status = leaders.getCachedStatus();
    int requiredVersion = status.getFormat().requiredVersion();
    if (version < requiredVersion) {
      throw new AdminException(
          "The cluster requires format version %d, and cannot return to version %d"
              .formatted(requiredVersion, version));
    } else if (version == FormatVersions.V3) {
      return;
    } else if (version > requiredVersion) {
      checkPreconditions(status, version);
    }
    try {
      storeOnNodes(new AdminRequest.StoreFormatVersions(version, FormatVersions.V3));
      waitForGroups(leaders, version, SwitchProgress::isLogged);
      if (status.getFormat().version() < version) {
        waitForGroups(leaders, version, SwitchProgress::isComplete);
      }
      storeOnNodes(new AdminRequest.StoreFormatVersions(version, version));
    } catch (IOException e) {
      throw new IOException(
          "The switch to format version %d is incomplete; repeat the command to resume it. %s"
              .formatted(version, e.getMessage()),
          e);
    }
  }

  private static void checkPreconditions(ClusterStatus status, int version) throws AdminException {
    List<String> reasons = new ArrayList<>();
    for (NodeStatus node : status.nodes()) {
      if (!node.isReachable()) {
        reasons.add(
            "Node %d is unreachable, so its release is unknown; start or remove it"
                .formatted(node.nodeId()));
      }
    }
    if (status.hasLeaderlessGroup()) {
      reasons.add(
          "No leader in " + status.describeGroups(group -> status.findLeaderNodeId(group) == 0));
    }
    for (GroupStatus group : status.groups()) {
      for (ResourceStatus resource : group.resources()) {
        if (resource.conflictCount() > 0) {
          reasons.add("Resource %s has parked conflicts; resolve them".formatted(resource.name()));
        }
      }
    }
    ClusterFormat format = status.getFormat();
    format.describeOutdatedProcesses().forEach(each -> reasons.add(each + "; upgrade it"));
    if (!format.outdatedClientNames().isEmpty()) {
      reasons.add(
          "A stopped client stays listed for up to %d s"
              .formatted(OutdatedClients.DISCOVERY_RETENTION.toSeconds()));
    }
    if (!reasons.isEmpty()) {
      throw new AdminException(
          "Format version " + version + " was not enabled:\n  " + String.join("\n  ", reasons));
    }
  }

  private void waitForGroups(LeaderCaller leaders, int version, Predicate<SwitchProgress> condition)
      throws IOException {
    int groupCount = leaders.getGroupCount();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      var request = new AdminRequest.LogFormatVersion(groupId, version);
      var _ =
          Retries.retryUntilTimeout(
              timeout,
              () -> {
                SwitchProgress progress = leaders.callLeader(request, SwitchProgress.class);
                if (condition.test(progress)) {
                  return progress;
                }
                throw new IOException(
                    progress.isLogged()
                        ? "Resources %s have earlier undos or confirms; run their services, and resolve their conflicts"
                            .formatted(progress.unsettledResourceNames())
                        : "Group %d has not logged the switch".formatted(request.groupId()));
              });
    }
  }

  /** A node that is unreachable, or has been downgraded since the check, learns it by gossip. */
  private void storeOnNodes(AdminRequest.StoreFormatVersions request) throws IOException {
    var _ =
        Retries.retryUntilTimeout(
            timeout,
            () -> {
              List<NodeStatus> nodes =
                  client.getClusterStatus().nodes().stream()
                      .filter(node -> node.format() != null)
                      .toList();
              List<Integer> nodeIds = client.listConfirmingNodeIds(nodes, request);
              if (nodeIds.isEmpty() || nodeIds.size() < nodes.size()) {
                throw new IOException("Only nodes " + nodeIds + " have stored the format version");
              }
              return nodeIds;
            });
  }
}
