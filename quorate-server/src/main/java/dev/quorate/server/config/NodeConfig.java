package dev.quorate.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node is started with. {@link NodeConfigFile} reads and writes it.
 *
 * @param tls without it, the node listens on a loopback address only
 */
public record NodeConfig(
    int nodeId,
    Path dataDirectory,
    ClusterConfig cluster,
    RuntimeConfig runtime,
    @Nullable TlsConfig tls) {

  public NodeConfig {
    Settings.require(
        cluster.nodes().stream().anyMatch(node -> node.id() == nodeId),
        "node_id is " + nodeId + ", but cluster.nodes has no node with that id");
  }

  /** Returns the configuration with every optional setting at its default. */
  public static NodeConfig create(int nodeId, Path dataDirectory, ClusterConfig cluster) {
    return new NodeConfig(nodeId, dataDirectory, cluster, RuntimeConfig.DEFAULTS, null);
  }

  public NodeConfig withRuntime(RuntimeConfig newRuntime) {
    return new NodeConfig(nodeId, dataDirectory, cluster, newRuntime, tls);
  }

  public NodeConfig withTls(@Nullable TlsConfig newTls) {
    return new NodeConfig(nodeId, dataDirectory, cluster, runtime, newTls);
  }

  /** Returns the address at which others reach this node. */
  public Address getAdvertisedAddress() {
    return cluster.getAddress(nodeId);
  }

  public Address getListenAddress() {
    Address listenAddress = runtime.listenAddress();
    return listenAddress == null ? getAdvertisedAddress() : listenAddress;
  }

  NodeConfig resolveAgainst(Path directory) {
    return new NodeConfig(
        nodeId,
        directory.resolve(dataDirectory),
        cluster,
        runtime,
        tls == null ? null : tls.resolveAgainst(directory));
  }
}
