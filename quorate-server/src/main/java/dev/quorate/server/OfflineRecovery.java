package dev.quorate.server;

import com.google.protobuf.ByteString;
import dev.quorate.raft.ForcedRecovery;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.RecoveredState;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.core.DataDirectory;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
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

  /** Returns the replicas in the node's data directory that have at least one entry. */
  public List<StoredReplica> listReplicas() throws IOException {
    List<StoredReplica> replicas = new ArrayList<>();
    try (DataDirectory directory = openDirectory(new CompletableFuture<>())) {
      LogChannel channel = directory.getStorage().createChannel(task -> {});
      for (int groupId : List.copyOf(directory.getStorage().getGroupIds())) {
        RecoveredState state = channel.openGroup(groupId).takeRecoveredState();
        long lastIndex = state.snapshot().index() + state.entries().size();
        long lastTerm =
            state.entries().isEmpty() ? state.snapshot().term() : state.entries().getLast().term();
        if (lastIndex > 0) {
          replicas.add(new StoredReplica(groupId, lastTerm, lastIndex));
        }
      }
    }
    return replicas;
  }

  /**
   * Makes this node the only voter of each of {@code groupIds}. Whatever its replicas lack is lost,
   * even if other nodes have it: they discard their logs when they rejoin.
   */
  public void recoverGroups(Collection<Integer> groupIds) throws IOException, InterruptedException {
    Set<Integer> remainingIds = new TreeSet<>(groupIds);
    for (int groupId : remainingIds) {
      if (groupId < 0 || groupId >= config.cluster().groupCount()) {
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
        var _ = ForcedRecovery.makeOnlyVoter(storage, config.nodeId(), ByteString.EMPTY);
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

  private DataDirectory openDirectory(CompletableFuture<IOException> failure) throws IOException {
    if (!NodeStorage.isFormatted(disk, config.dataDirectory())) {
      throw new IOException(config.dataDirectory() + " is not a node's data directory");
    }
    return DataDirectory.open(config, disk, new SecureRandom(), BACKGROUND, failure::complete);
  }
}
