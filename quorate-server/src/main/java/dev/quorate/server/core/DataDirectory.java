package dev.quorate.server.core;

import com.google.protobuf.ByteString;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.raft.Member;
import dev.quorate.raft.Membership;
import dev.quorate.raft.ReplicaOptions;
import dev.quorate.raft.storage.NodeIdentity;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.Zones;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.NodeRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** A node's open storage, and what it records about the cluster. All loops of the node share it. */
public final class DataDirectory implements Closeable {
  /** What the metadata has for format version 3. Release 0.3 refuses any other value. */
  private static final int V3_METADATA_VERSION = 1;

  private final NodeStorage storage;
  private final Executor background;
  private final Consumer<IOException> failureHandler;
  private final List<ReplicaOptions> initialReplicas;
  private final int requiredReplicaCount;
  private final NodeMetadata initialMetadata;
  private final Map<Integer, String> configuredAddresses = new TreeMap<>();
  private final RevocationSync revocationSync;
  private final NodeRepairState repairState = new NodeRepairState();

  /**
   * Guards changes of {@link #metadata}. Unlike this object's monitor, it is never held for I/O.
   */
  private final Object metadataLock = new Object();

  private volatile NodeMetadata metadata;
  private boolean isClosed;

  private DataDirectory(
      NodeConfig config,
      NodeStorage storage,
      Executor background,
      Consumer<IOException> failureHandler)
      throws IOException {
    this.storage = storage;
    this.background = background;
    this.failureHandler = failureHandler;
    revocationSync = new RevocationSync(config.tls() != null);
    initialMetadata = readMetadata(config, storage);
    metadata = initialMetadata;
    for (NodeEndpoint node : config.cluster().nodes()) {
      configuredAddresses.put(node.id(), node.address().toString());
    }
    initialReplicas = computeInitialReplicas(config, metadata, List.copyOf(storage.getGroupIds()));
    // The nodes are stored at the first start. Later, a founder also opens the groups that it has
    // left, which stay empty until it deletes them.
    requiredReplicaCount =
        metadata.getNodesCount() == 0 ? initialReplicas.size() : storage.countUnopenedLogs();
  }

  /** Formats the directory of a founding node. It refuses a directory that is formatted already. */
  public static void formatFoundingNode(NodeConfig config, Disk disk, RandomGenerator random)
      throws IOException {
    formatFoundingNode(config, disk, random, FormatVersions.LATEST);
  }

  /** Formats the directory of a founding node of a cluster that starts at {@code formatVersion}. */
  public static void formatFoundingNode(
      NodeConfig config, Disk disk, RandomGenerator random, int formatVersion) throws IOException {
    FormatVersions.requireSupported(formatVersion);
    ClusterConfig cluster = config.cluster();
    Zones.checkPlacement(cluster);
    NodeMetadata metadata =
        createMetadata(cluster)
            .setFormatVersion(encodeMetadataVersion(formatVersion))
            .setClusterFormatVersion(FormatVersions.encodeVersion(formatVersion))
            .addAllFoundingNodeIds(cluster.nodes().stream().map(NodeEndpoint::id).sorted().toList())
            .putAllFoundingZones(Zones.fromNodes(cluster.nodes()).zonesByNodeId())
            .build();
    if (formatVersion > FormatVersions.V3) {
      metadata =
          metadata.toBuilder()
              .addAllFoundingMembers(FoundingMembers.placeMembers(metadata))
              .build();
    }
    NodeStorage.format(
        disk,
        config.dataDirectory(),
        new NodeIdentity(cluster.id(), config.nodeId(), true),
        random);
    try (NodeStorage storage = openStorage(config, disk, Runnable::run, failure -> {})) {
      storage.writeMetadata(metadata.toByteString());
    }
  }

  /**
   * Opens the directory and recovers its log. An empty directory may have replaced a lost one, so
   * it is formatted for a node that founds nothing and waits for the groups' leaders.
   *
   * @param background runs blocking file operations, any number at a time
   * @param failureHandler runs on any thread after an I/O error; the node must then stop
   */
  public static DataDirectory open(
      NodeConfig config,
      Disk disk,
      RandomGenerator random,
      Executor background,
      Consumer<IOException> failureHandler)
      throws IOException {
    Path directory = config.dataDirectory();
    if (!NodeStorage.isFormatted(disk, directory)) {
      NodeIdentity identity = new NodeIdentity(config.cluster().id(), config.nodeId(), false);
      NodeStorage.format(disk, directory, identity, random);
    }
    NodeStorage storage = openStorage(config, disk, background, failureHandler);
    try {
      return new DataDirectory(config, storage, background, failureHandler);
    } catch (IOException e) {
      storage.close();
      throw e;
    }
  }

  /** Returns the storage. The caller starts its writer thread, or runs the writer step by step. */
  public NodeStorage getStorage() {
    return storage;
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    storage.close();
  }

  /** Returns the replicas to open at startup: the stored ones, and those that this node founds. */
  List<ReplicaOptions> listInitialReplicas() {
    return initialReplicas;
  }

  /** Returns how many of the initial replicas have a log, or found one. */
  int getRequiredReplicaCount() {
    return requiredReplicaCount;
  }

  /** Returns what was stored when the node started. */
  NodeMetadata getInitialMetadata() {
    return initialMetadata;
  }

  /** Returns whether the removal of {@code nodeId} is stored. Any thread may call it. */
  public boolean isNodeRemoved(int nodeId) {
    return metadata.getNodesList().stream()
        .anyMatch(node -> node.getNodeId() == nodeId && node.getIsRemoved());
  }

  /** Returns the stored nodes that may get no new replica. Any thread may call it. */
  List<NodeRecord> listExcludedNodes() {
    return metadata.getNodesList().stream().filter(NodeRecord::getIsExcluded).toList();
  }

  /** Returns the stored serial numbers of revoked certificates. Any thread may call it. */
  public List<String> listRevokedSerialNumbers() {
    return metadata.getRevokedSerialNumbersList();
  }

  public RevocationSync getRevocationSync() {
    return revocationSync;
  }

  /** Puts {@code revocations} into effect, and stores new ones in the background. Thread-safe. */
  public void addRevocations(List<String> revocations) {
    if (!revocations.isEmpty()) {
      updateMetadata(
          builder -> {
            Set<String> merged = new TreeSet<>(builder.getRevokedSerialNumbersList());
            merged.addAll(revocations);
            return builder.clearRevokedSerialNumbers().addAllRevokedSerialNumbers(merged);
          });
    }
  }

  /** Returns the format version that peers and clients must support. Any thread may call it. */
  public int getRequiredFormatVersion() {
    return FormatVersions.decodeVersion(metadata.getFormatVersion());
  }

  /** Returns the format version whose switch is known to be complete. Any thread may call it. */
  public int getClusterFormatVersion() {
    return FormatVersions.decodeVersion(metadata.getClusterFormatVersion());
  }

  /** Puts higher versions into effect, and stores them in the background. Thread-safe. */
  public void raiseFormatVersions(int requiredVersion, int clusterVersion) {
    if (requiredVersion > getRequiredFormatVersion()
        || clusterVersion > getClusterFormatVersion()) {
      updateMetadata(
          builder ->
              builder
                  .setFormatVersion(
                      encodeMetadataVersion(Math.max(requiredVersion, getRequiredFormatVersion())))
                  .setClusterFormatVersion(
                      FormatVersions.encodeVersion(
                          Math.max(clusterVersion, getClusterFormatVersion()))));
    }
  }

  /** Returns the number of groups that clients may use. Any thread may call it. */
  public int getGroupCount() {
    return getGroupCount(metadata);
  }

  public static int getGroupCount(NodeMetadata metadata) {
    return Math.max(metadata.getGroupCount(), metadata.getRaisedGroupCount());
  }

  /** Puts a higher count into effect, and stores it in the background. Thread-safe. */
  void raiseGroupCount(int count) {
    if (count > getGroupCount() && count <= Limits.MAX_GROUP_COUNT) {
      updateMetadata(builder -> builder.setRaisedGroupCount(Math.max(count, getGroupCount())));
    }
  }

  NodeRepairState getRepairState() {
    return repairState;
  }

  /** See {@link RepairEpochs}. Any thread may call it. */
  long getRepairEpoch() {
    return metadata.getRepairEpoch();
  }

  /** Puts a higher epoch into effect, and stores it in the background. Thread-safe. */
  void raiseRepairEpoch(long epoch) {
    if (epoch > getRepairEpoch()) {
      updateMetadata(builder -> builder.setRepairEpoch(Math.max(epoch, getRepairEpoch())));
    }
  }

  /** Stores changed nodes in the background. Only one loop may call it. */
  void saveNodes(List<NodeRecord> nodes) {
    updateMetadata(
        builder ->
            builder
                .clearNodes()
                .addAllNodes(nodes)
                .clearConfiguredAddresses()
                .putAllConfiguredAddresses(configuredAddresses));
  }

  /** Completes with true once all earlier changes are durable, or false if the node stops. */
  CompletableFuture<Boolean> syncMetadata() {
    return CompletableFuture.supplyAsync(this::writeLatestMetadata, background);
  }

  private void updateMetadata(UnaryOperator<NodeMetadata.Builder> change) {
    synchronized (metadataLock) {
      NodeMetadata updated = change.apply(metadata.toBuilder()).build();
      if (updated.equals(metadata)) {
        return;
      }
      metadata = updated;
    }
    background.execute(this::writeLatestMetadata);
  }

  private synchronized boolean writeLatestMetadata() {
    try {
      if (!isClosed) {
        storage.writeMetadata(metadata.toByteString());
      }
      return !isClosed;
    } catch (IOException e) {
      failureHandler.accept(e);
      return false;
    }
  }

  private static NodeStorage openStorage(
      NodeConfig config, Disk disk, Executor background, Consumer<IOException> failureHandler)
      throws IOException {
    return NodeStorage.open(
        disk,
        config.dataDirectory(),
        config.cluster().id(),
        config.nodeId(),
        config.storage(),
        background,
        failureHandler::accept);
  }

  private static int encodeMetadataVersion(int formatVersion) {
    return formatVersion == FormatVersions.V3 ? V3_METADATA_VERSION : formatVersion;
  }

  private static NodeMetadata.Builder createMetadata(ClusterConfig cluster) {
    return NodeMetadata.newBuilder()
        .setFormatVersion(V3_METADATA_VERSION)
        .setGroupCount(cluster.groupCount())
        .setReplicasPerGroup(cluster.replicasPerGroup());
  }

  private static NodeMetadata readMetadata(NodeConfig config, NodeStorage storage)
      throws IOException {
    ByteString stored = storage.readMetadata().orElse(ByteString.EMPTY);
    if (stored.isEmpty()) {
      return createMetadata(config.cluster()).build();
    }
    NodeMetadata metadata = NodeMetadata.parseFrom(stored);
    if (metadata.getFormatVersion() < V3_METADATA_VERSION
        || metadata.getFormatVersion() > FormatVersions.LATEST) {
      throw new IOException(
          "%s has format version %d, and this release reads up to version %d; upgrade this node"
              .formatted(
                  config.dataDirectory(), metadata.getFormatVersion(), FormatVersions.LATEST));
    }
    if (metadata.getGroupCount() != config.cluster().groupCount()) {
      throw new IOException(
          "cluster.group_count is %d, but %s belongs to a cluster that was founded with %d groups; it cannot change"
              .formatted(
                  config.cluster().groupCount(), config.dataDirectory(), metadata.getGroupCount()));
    }
    return metadata;
  }

  private static List<ReplicaOptions> computeInitialReplicas(
      NodeConfig config, NodeMetadata metadata, List<Integer> storedGroupIds) {
    List<List<Integer>> founders = FoundingMembers.readMembers(metadata);
    List<Integer> firstLeaders = PreferredLeaders.balanceCounts(founders);
    List<ReplicaOptions> replicas = new ArrayList<>();
    for (int groupId = 0; groupId < founders.size(); groupId++) {
      List<Integer> nodeIds = founders.get(groupId);
      if (nodeIds.contains(config.nodeId()) || storedGroupIds.contains(groupId)) {
        Membership membership =
            new Membership(
                nodeIds.stream().map(id -> Member.createFounder(id, ByteString.EMPTY)).toList());
        replicas.add(
            new ReplicaOptions(
                groupId, config.nodeId(), membership, firstLeaders.get(groupId), config.raft()));
      }
    }
    storedGroupIds.stream()
        .filter(groupId -> groupId >= founders.size())
        .sorted()
        .map(id -> new ReplicaOptions(id, config.nodeId(), Membership.EMPTY, 0, config.raft()))
        .forEach(replicas::add);
    return replicas;
  }
}
