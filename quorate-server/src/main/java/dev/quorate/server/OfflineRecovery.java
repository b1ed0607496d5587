package dev.quorate.server;

import com.google.protobuf.ByteString;
import dev.quorate.raft.ForcedRecovery;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.wire.NodeMetadata;
import dev.quorate.server.wire.NodeRecord;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;

/** Restarts groups from the replicas of one stopped node, after their majorities are lost. */
public final class OfflineRecovery {
  private static final Executor BACKGROUND = task -> Thread.ofPlatform().daemon().start(task);

  /**
   * The end of one replica's log. Of several survivors, the one with the highest {@code lastTerm},
   * and then the highest {@code lastIndex}, loses least.
   */
  public record StoredReplica(int groupId, long lastTerm, long lastIndex) {}

  private final NodeConfig config;
  private final Disk disk;

  public OfflineRecovery(NodeConfig config, Disk disk) {
    this.config = config;
    this.disk = disk;
  }

  /**
   * Returns the replicas that have at least one entry, except that of an unfinished group, which
   * {@code groups add} founds again. It changes no file.
   */
  public List<StoredReplica> listReplicas() throws IOException {
    List<StoredReplica> replicas = new ArrayList<>();
    NodeStorage.Content content = readContent();
    int groupCount = countGroups(content);
    content
        .statesByGroupId()
        .forEach(
            (groupId, state) -> {
              long lastIndex = state.snapshot().index() + state.entries().size();
              long lastTerm =
                  state.entries().isEmpty()
                      ? state.snapshot().term()
                      : state.entries().getLast().term();
              if (lastIndex > 0 && groupId < groupCount) {
                replicas.add(new StoredReplica(groupId, lastTerm, lastIndex));
              }
            });
    return replicas;
  }

  /** Returns the configured and the stored addresses of the other nodes that are not removed. */
  public List<Address> listPeerAddresses() throws IOException {
    List<NodeEndpoint> nodes = new ArrayList<>(config.cluster().nodes());
    for (NodeRecord stored : NodeMetadata.parseFrom(readContent().metadata()).getNodesList()) {
      if (stored.getIsRemoved()) {
        nodes.removeIf(node -> node.id() == stored.getNodeId());
      } else {
        nodes.add(
            new NodeEndpoint(stored.getNodeId(), new Address(stored.getHost(), stored.getPort())));
      }
    }
    return nodes.stream()
        .filter(node -> node.id() != config.nodeId())
        .map(NodeEndpoint::address)
        .distinct()
        .toList();
  }

  /**
   * Makes this node the only voter of each of {@code groupIds}. Whatever its replicas lack is lost,
   * even if other nodes have it: they archive their logs when they rejoin.
   *
   * @param peerTerms by group id, the highest term that a running node knows
   */
  public void recoverGroups(Collection<Integer> groupIds, Map<Integer, Long> peerTerms)
      throws IOException, InterruptedException {
    Set<Integer> remainingIds = new TreeSet<>(groupIds);
    int groupCount = countGroups(readContent());
    for (int groupId : remainingIds) {
      if (groupId < 0 || groupId >= groupCount) {
        throw new IllegalArgumentException("The cluster has no group " + groupId);
      }
    }
    BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    var _ = failure.thenRun(() -> callbacks.add(remainingIds::clear));
    try (DataDirectory directory = openDirectory(failure)) {
      directory.getStorage().startWriterThread();
      LogChannel channel = directory.getStorage().createChannel(callbacks::add);
      for (int groupId : remainingIds) {
        GroupStorage storage = channel.openGroup(groupId);
        var _ =
            ForcedRecovery.makeOnlyVoter(
                storage,
                config.nodeId(),
                ByteString.EMPTY,
                peerTerms.getOrDefault(groupId, 0L),
                System.currentTimeMillis(),
                new SecureRandom());
        storage.runWhenDurable(() -> remainingIds.remove(groupId));
      }
      while (!remainingIds.isEmpty()) {
        channel.flush();
        callbacks.take().run();
      }
    }
    if (failure.isDone()) {
      throw failure.join();
    }
  }

  private int countGroups(NodeStorage.Content content) throws IOException {
    return Math.max(
        config.cluster().groupCount(),
        DataDirectory.getGroupCount(NodeMetadata.parseFrom(content.metadata())));
  }

  private NodeStorage.Content readContent() throws IOException {
    requireDataDirectory();
    return NodeStorage.readContent(
        disk, config.dataDirectory(), config.cluster().id(), config.nodeId(), config.storage());
  }

  private void requireDataDirectory() throws IOException {
    if (!NodeStorage.isFormatted(disk, config.dataDirectory())) {
      throw new IOException(config.dataDirectory() + " is not a node's data directory");
    }
  }

  private DataDirectory openDirectory(CompletableFuture<IOException> failure) throws IOException {
    requireDataDirectory();
    return DataDirectory.open(config, disk, new SecureRandom(), BACKGROUND, failure::complete);
  }
}
