package dev.quorate.server;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.FormatAdmin;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.core.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster inside this process, for an application's tests. Its nodes are real ones, with sockets
 * on free loopback ports and logs on disk. It is not thread-safe.
 */
public final class EmbeddedCluster implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Map<Integer, NodeConfig> configs = new TreeMap<>();
  private final Map<Integer, QuorateServer> runningNodes = new TreeMap<>();
  private final AdminClient adminClient;

  private EmbeddedCluster(List<NodeConfig> nodes, @Nullable TlsConfig operatorTls)
      throws IOException {
    nodes.forEach(node -> configs.put(node.nodeId(), node));
    List<Address> addresses = nodes.stream().map(NodeConfig::getAdvertisedAddress).toList();
    adminClient = AdminClient.create(addresses, operatorTls, REQUEST_TIMEOUT);
  }

  /**
   * Starts nodes 1 to {@code nodeCount} under the empty {@code directory}, and waits until every
   * group has a leader. Groups have three replicas, or one if there are fewer nodes.
   */
  public static EmbeddedCluster start(Path directory, int nodeCount, int groupCount)
      throws IOException {
    return start(directory, nodeCount, groupCount, UnaryOperator.identity(), null);
  }

  /**
   * Like {@link #start(Path, int, int)}, with each node's configuration changed by {@code
   * customizer}. If that adds TLS, {@code operatorTls} must be an operator's credentials.
   */
  public static EmbeddedCluster start(
      Path directory,
      int nodeCount,
      int groupCount,
      UnaryOperator<NodeConfig> customizer,
      @Nullable TlsConfig operatorTls)
      throws IOException {
    return startNodes(
        directory, nodeCount, groupCount, customizer, operatorTls, FormatVersions.LATEST);
  }

  /**
   * Like {@link #start(Path, int, int)}, at {@code formatVersion}. Version 3 is the state of a
   * cluster whose nodes were upgraded from release 0.3.
   */
  public static EmbeddedCluster startAtFormatVersion(
      Path directory, int nodeCount, int groupCount, int formatVersion) throws IOException {
    return startNodes(
        directory, nodeCount, groupCount, UnaryOperator.identity(), null, formatVersion);
  }

  private static EmbeddedCluster startNodes(
      Path directory,
      int nodeCount,
      int groupCount,
      UnaryOperator<NodeConfig> customizer,
      @Nullable TlsConfig operatorTls,
      int formatVersion)
      throws IOException {
    int replicaCount = ClusterConfig.DEFAULT_REPLICAS_PER_GROUP;
    ClusterConfig clusterConfig =
        ClusterConfig.create(
            findFreeAddresses(nodeCount), groupCount, nodeCount < replicaCount ? 1 : replicaCount);
    List<NodeConfig> nodes =
        clusterConfig.nodes().stream()
            .map(
                node ->
                    NodeConfig.create(
                        node.id(), directory.resolve("node-" + node.id()), clusterConfig))
            // The nodes share their processors with the application.
            .map(node -> node.withRuntime(node.runtime().withoutBusyPoll()))
            .map(customizer)
            .toList();
    EmbeddedCluster cluster = new EmbeddedCluster(nodes, operatorTls);
    try {
      for (NodeConfig node : nodes) {
        DataDirectory.formatFoundingNode(
            node, NodeEnvironment.SYSTEM.disk(), new SecureRandom(), formatVersion);
      }
      for (NodeConfig node : nodes) {
        cluster.startNode(node);
      }
      cluster.waitUntil(ClusterStatus::isFullyReplicated);
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.runningNodes.values().forEach(QuorateServer::abort);
      throw e;
    }
  }

  /** Returns {@code count} distinct loopback addresses on which nothing listens now. */
  public static List<Address> findFreeAddresses(int count) throws IOException {
    return PortReservations.reserveAddresses(count);
  }

  /** Returns {@code host:port} of every node, for a client's configuration. */
  public List<String> getSeeds() {
    return configs.values().stream().map(node -> node.getAdvertisedAddress().toString()).toList();
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  /** Switches the cluster to {@code version}. A client sees that with its next reply. */
  public void enableFormatVersion(int version) throws IOException {
    new FormatAdmin(adminClient, WAIT_TIMEOUT).enableFormatVersion(version);
  }

  public NodeConfig getConfig(int nodeId) {
    return requireNode(configs.get(nodeId), nodeId);
  }

  /** Starts a stopped node again, on whatever its data directory holds now. */
  public void startNode(int nodeId) throws IOException {
    startNode(getConfig(nodeId));
  }

  /** Starts a new node, or a stopped one with another configuration. */
  public void startNode(NodeConfig config) throws IOException {
    runningNodes.put(config.nodeId(), QuorateServer.start(config, NodeEnvironment.SYSTEM));
    configs.put(config.nodeId(), config);
  }

  /** Stops a node after it has handed over leadership. */
  public void stopNode(int nodeId) throws IOException {
    QuorateServer node = requireNode(runningNodes.remove(nodeId), nodeId);
    node.close();
    rethrowFailure(node);
  }

  /** Stops a node as a crash would. */
  public void killNode(int nodeId) throws IOException {
    QuorateServer node = requireNode(runningNodes.remove(nodeId), nodeId);
    node.abort();
    rethrowFailure(node);
  }

  /** Waits up to a minute for a status that satisfies {@code condition}, and returns it. */
  public ClusterStatus waitUntil(Predicate<ClusterStatus> condition) throws IOException {
    return adminClient.waitUntil(condition, WAIT_TIMEOUT);
  }

  /** Stops all nodes, and throws if one of them had stopped after a failure. */
  @Override
  public void close() throws IOException {
    List<QuorateServer> nodes = List.copyOf(runningNodes.values());
    runningNodes.clear();
    nodes.forEach(QuorateServer::abort);
    for (QuorateServer node : nodes) {
      rethrowFailure(node);
    }
  }

  private static void rethrowFailure(QuorateServer stoppedNode) throws IOException {
    try {
      stoppedNode.awaitTermination();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static <T> T requireNode(@Nullable T value, int nodeId) {
    if (value == null) {
      throw new IllegalArgumentException("Node " + nodeId + " does not exist or is not running");
    }
    return value;
  }
}
