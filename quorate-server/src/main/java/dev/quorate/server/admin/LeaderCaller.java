package dev.quorate.server.admin;

import dev.quorate.server.config.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one operation's requests to the groups' leaders, and follows leadership when it moves. */
final class LeaderCaller implements GroupLeaders {
  private final AdminClient client;
  private final Duration timeout;
  private @Nullable ClusterStatus status;
  private int foundingGroupCount;

  /** {@code timeout} applies to each request, with its retries. */
  LeaderCaller(AdminClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  @Override
  public int getGroupCount() throws IOException {
    return getCachedStatus().groups().size();
  }

  @Override
  public int getFoundingGroupCount() throws IOException {
    if (foundingGroupCount == 0) {
      foundingGroupCount =
          Retries.retryUntilTimeout(
              timeout,
              () ->
                  client
                      .callReachableNodes(
                          getCachedStatus(),
                          new AdminRequest.DescribeCluster(),
                          ClusterDescription.class)
                      .stream()
                      .findAny()
                      .orElseThrow(() -> new IOException("No node has described the cluster"))
                      .groupCount());
    }
    return foundingGroupCount;
  }

  @Override
  public boolean hasLeader(int groupId) throws IOException {
    return getCachedStatus().findGroup(groupId).hasLeader();
  }

  @Override
  public ClusterFormat getFormat() throws IOException {
    return getCachedStatus().getFormat();
  }

  @Override
  public <R> R callLeader(
      int groupId, AdminRequest request, Class<R> resultType, Predicate<R> isFinal)
      throws IOException {
    return Retries.retryUntilTimeout(
        timeout,
        () -> {
          R result;
          try {
            result = client.sendRequest(findLeaderAddress(groupId), request, resultType);
          } catch (IOException e) {
            status = null;
            throw e;
          }
          if (!isFinal.test(result)) {
            throw new IOException("The last answer to " + request + " was " + result);
          }
          return result;
        });
  }

  private Address findLeaderAddress(int groupId) throws IOException {
    ClusterStatus current = getCachedStatus();
    int leaderNodeId = current.findGroup(groupId).leaderNodeId();
    return current.nodes().stream()
        .filter(node -> node.nodeId() == leaderNodeId)
        .map(NodeStatus::address)
        .findFirst()
        .orElseThrow(() -> new IOException("Group " + groupId + " has no leader"));
  }

  void setCachedStatus(ClusterStatus status) {
    this.status = status;
  }

  ClusterStatus getCachedStatus() throws IOException {
    if (status == null) {
      status = client.getClusterStatus();
    }
    return status;
  }
}
