package dev.quorate.raft.storage.node;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.NodeIdentity;
import dev.quorate.raft.storage.RecoveredState;
import dev.quorate.raft.storage.StorageException;
import dev.quorate.raft.storage.StorageException.Kind;
import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.StorageStatistics;
import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.directory.DataDirectory.StoredIdentity;
import dev.quorate.raft.storage.directory.Lifecycle;
import dev.quorate.raft.storage.directory.MarkerWitness;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.log.LogRecovery;
import dev.quorate.raft.storage.log.LogRecovery.RecoveredLog;
import dev.quorate.raft.storage.log.ReplayedGroup;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The open, locked data directory of a node.
 *
 * <p>A server calls {@link #startWriterThread}. A simulator instead calls {@link #runWriterStep}
 * and supplies single-threaded executors, which makes storage deterministic.
 */
public final class NodeStorage implements AutoCloseable {
  private final DataDirectory directory;
  private final Closeable lock;
  private final NodeIdentity identity;
  private final Lifecycle lifecycle;
  private final OpenStorage storage;

  private NodeStorage(
      DataDirectory directory,
      Closeable lock,
      NodeIdentity identity,
      Lifecycle lifecycle,
      OpenStorage storage) {
    this.directory = directory;
    this.lock = lock;
    this.identity = identity;
    this.lifecycle = lifecycle;
    this.storage = storage;
  }

  /** Returns whether {@code path} is a data directory. A missing or empty directory is not. */
  public static boolean isFormatted(Disk disk, Path path) throws StorageException {
    try {
      return new DataDirectory(disk, path).isFormatted();
    } catch (IOException exception) {
      throw StorageException.wrapFailure(path, "list its files", exception);
    }
  }

  /** Returns the owner of a formatted directory, which may be in use. */
  public static NodeIdentity readIdentity(Disk disk, Path path) throws StorageException {
    try {
      return readStoredIdentity(new DataDirectory(disk, path)).node();
    } catch (IOException exception) {
      throw StorageException.wrapFailure(path, "read its identity", exception);
    }
  }

  /** Makes {@code path} an empty data directory, atomically. It may contain unrelated files. */
  public static void format(Disk disk, Path path, NodeIdentity identity, RandomGenerator random)
      throws StorageException {
    DataDirectory directory = new DataDirectory(disk, path);
    try {
      disk.createDirectories(path);
      try (Closeable _ = directory.acquireLock()) {
        if (directory.isFormatted()) {
          throw new StorageException(Kind.ALREADY_FORMATTED, path, "is already formatted");
        }
        long logId = random.nextLong();
        LogRecovery.deleteSegments(directory);
        directory.prepareIdentity(new StoredIdentity(identity, logId));
        LogRecovery.formatLog(directory, logId, identity.founding());
        directory.commitIdentity();
      }
    } catch (IOException exception) {
      throw StorageException.wrapFailure(path, "format it", exception);
    }
  }

  /**
   * Locks the directory and replays its log. Damage is not an error: it makes groups recovering.
   *
   * @param background runs blocking tasks. It should start a thread for each, as a cached pool
   *     does; the number in progress is at most three plus one snapshot load per group.
   * @param onFailure receives the first failure after startup, on any thread, and must stop the
   *     node
   */
  public static NodeStorage open(
      Disk disk,
      Path path,
      String expectedClusterId,
      int expectedNodeId,
      StorageSettings settings,
      Executor background,
      Consumer<StorageException> onFailure)
      throws StorageException {
    DataDirectory directory = new DataDirectory(disk, path);
    try {
      StoredIdentity identity = readStoredIdentity(directory);
      requireOwner(path, identity.node(), expectedClusterId, expectedNodeId);
      Closeable lock = directory.acquireLock();
      try {
        MarkerWitness witness = new MarkerWitness(directory, identity.logId());
        witness.deleteOutdatedMarkers();
        RecoveredLog log =
            LogRecovery.recoverLog(directory, identity.logId(), settings.snapshotChunkBytes());
        witness.recordMarker(log.state().marker());
        var _ = witness.reportSharedVolume();
        Lifecycle lifecycle = new Lifecycle(path, onFailure);
        OpenStorage storage =
            OpenStorage.startComponents(directory, log, witness, settings, background, lifecycle);
        return new NodeStorage(directory, lock, identity.node(), lifecycle, storage);
      } catch (IOException | RuntimeException exception) {
        lock.close();
        throw exception;
      }
    } catch (IOException exception) {
      throw StorageException.wrapFailure(path, "open it", exception);
    }
  }

  /** What a data directory stores. {@code metadata} is empty if none was written. */
  public record Content(ByteString metadata, SortedMap<Integer, RecoveredState> statesByGroupId) {}

  /** Reads the directory of a stopped node without changing any file. */
  public static Content readContent(
      Disk disk, Path path, String expectedClusterId, int expectedNodeId, StorageSettings settings)
      throws StorageException {
    DataDirectory directory = new DataDirectory(disk, path);
    try (Closeable _ = directory.acquireExistingLock()) {
      StoredIdentity identity = readStoredIdentity(directory);
      requireOwner(path, identity.node(), expectedClusterId, expectedNodeId);
      SortedMap<Integer, RecoveredState> states = new TreeMap<>();
      LogRecovery.readGroups(directory, identity.logId(), settings.snapshotChunkBytes())
          .forEach((groupId, group) -> states.put(groupId, group.createRecoveredState()));
      return new Content(directory.readMetadata().orElse(ByteString.EMPTY), states);
    } catch (IOException exception) {
      throw StorageException.wrapFailure(path, "read it", exception);
    }
  }

  public NodeIdentity getIdentity() {
    return identity;
  }

  /** Returns the Unix time at which the directory was created or copied. Blocks. */
  public long readCreationTimeNs() throws IOException {
    return directory.readLockIdentity().changeTimeNs();
  }

  /** Returns the stored groups. Each must be opened: an unopened group pins the whole log. */
  public NavigableSet<Integer> getGroupIds() {
    return storage.retention().getGroupIds();
  }

  /** Returns how many stored groups that are not open have a snapshot or an entry. */
  public int countUnopenedLogs() {
    return (int) storage.unopenedGroups().values().stream().filter(ReplayedGroup::hasLog).count();
  }

  /**
   * Creates the channel of one event loop.
   *
   * @param loop queues tasks for that loop in order; it must not run them inside {@code execute}
   */
  public LogChannel createChannel(Executor loop) {
    return new BufferedLogChannel(storage, loop);
  }

  /** Starts the thread that writes the log until this storage is closed. */
  public void startWriterThread() {
    storage.writer().startThread();
  }

  /** Returns whether {@link #runWriterStep} has work. */
  public boolean hasPendingWrites() {
    return storage.writer().hasPendingWrites();
  }

  /** Writes and syncs one batch on the calling thread, in place of the writer thread. */
  public void runWriterStep() {
    storage.writer().runStep();
  }

  public StorageStatistics getStatistics() {
    return storage.writer().getStatistics();
  }

  /** Returns what {@link #writeMetadata} last stored. Blocks. */
  public synchronized Optional<ByteString> readMetadata() throws StorageException {
    try {
      return directory.readMetadata();
    } catch (IOException exception) {
      throw StorageException.wrapFailure(directory.root(), "read the node metadata", exception);
    }
  }

  /** Atomically replaces up to 1 MiB of opaque node-wide data. Blocks until it is durable. */
  public synchronized void writeMetadata(ByteString metadata) throws StorageException {
    try {
      lifecycle.checkRunning();
      directory.writeMetadata(metadata);
    } catch (IOException exception) {
      throw StorageException.wrapFailure(directory.root(), "write the node metadata", exception);
    }
  }

  /**
   * Writes the flushed records and releases the directory. Their callbacks do not run. The
   * executors must not throw until this returns, though a stopped loop may discard tasks.
   */
  @Override
  public void close() throws StorageException {
    storage.writer().stopThread();
    storage.writer().writeFinalBatches();
    abort();
  }

  /** Releases the directory without writing anything more, as the end of the process would. */
  public void abort() throws StorageException {
    storage.writer().stopThread();
    try {
      lifecycle.stopAndCleanUp(this::closeFiles);
    } catch (IOException exception) {
      throw StorageException.wrapFailure(directory.root(), "close its files", exception);
    }
  }

  private synchronized void closeFiles() throws IOException {
    try (lock;
        Closeable _ = storage.writer()) {
      storage.snapshots().close();
    }
  }

  private static StoredIdentity readStoredIdentity(DataDirectory directory) throws IOException {
    if (!directory.isFormatted()) {
      throw new StorageException(Kind.UNFORMATTED, directory.root(), "is not formatted");
    }
    return directory.readIdentity();
  }

  private static void requireOwner(Path path, NodeIdentity owner, String clusterId, int nodeId)
      throws StorageException {
    if (!owner.clusterId().equals(clusterId)) {
      throw new StorageException(
          Kind.OTHER_CLUSTER,
          path,
          "belongs to cluster %s, not to cluster %s".formatted(owner.clusterId(), clusterId));
    }
    if (owner.nodeId() != nodeId) {
      throw new StorageException(
          Kind.OTHER_NODE,
          path,
          "belongs to node %d, not to node %d".formatted(owner.nodeId(), nodeId));
    }
  }
}
