package dev.quorate.server.config;

import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.storage.StorageSettings;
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
    @Nullable TlsConfig tls,
    RuntimeConfig runtime,
    CoordinatorSettings coordinator,
    RaftSettings raft,
    StorageSettings storage) {
  public NodeConfig {
    Settings.require(!dataDirectory.toString().isEmpty(), "data_directory must not be empty");
    Settings.require(
        cluster.nodes().stream().anyMatch(node -> node.id() == nodeId),
        "node_id is " + nodeId + ", but cluster.nodes has no node with that id");
  }

  /** Returns the configuration with every optional setting at its default. */
  public static NodeConfig create(int nodeId, Path dataDirectory, ClusterConfig cluster) {
    return new NodeConfig(
        nodeId,
        dataDirectory,
        cluster,
        null,
        RuntimeConfig.DEFAULTS,
        CoordinatorSettings.DEFAULTS,
        RaftSettings.DEFAULTS,
        StorageSettings.DEFAULTS);
  }

  public NodeConfig withCluster(ClusterConfig value) {
    return new NodeConfig(nodeId, dataDirectory, value, tls, runtime, coordinator, raft, storage);
  }

  public NodeConfig withTls(@Nullable TlsConfig value) {
    return new NodeConfig(
        nodeId, dataDirectory, cluster, value, runtime, coordinator, raft, storage);
  }

  public NodeConfig withRuntime(RuntimeConfig value) {
    return new NodeConfig(nodeId, dataDirectory, cluster, tls, value, coordinator, raft, storage);
  }

  public NodeConfig withCoordinator(CoordinatorSettings value) {
    return new NodeConfig(nodeId, dataDirectory, cluster, tls, runtime, value, raft, storage);
  }

  public NodeConfig withRaft(RaftSettings value) {
    return new NodeConfig(
        nodeId, dataDirectory, cluster, tls, runtime, coordinator, value, storage);
  }

  public NodeConfig withStorage(StorageSettings value) {
    return new NodeConfig(nodeId, dataDirectory, cluster, tls, runtime, coordinator, raft, value);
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
        tls == null ? null : tls.resolveAgainst(directory),
        runtime,
        coordinator,
        raft,
        storage);
  }
}
