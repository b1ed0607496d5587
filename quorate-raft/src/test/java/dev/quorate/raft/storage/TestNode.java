package dev.quorate.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.node.NodeStorage;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;

/** An open {@link NodeStorage} whose loop, writer and background tasks the test runs by hand. */
public final class TestNode implements AutoCloseable {
  static final Path DIRECTORY = Path.of("/data");
  static final NodeIdentity FOUNDER = new NodeIdentity("cluster-a", 1, true);

  final Queue<Runnable> loopTasks = new ArrayDeque<>();
  final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  final List<StorageException> failures = new ArrayList<>();
  final NodeStorage storage;
  final LogChannel channel;

  TestNode(Disk disk) throws StorageException {
    this(disk, DIRECTORY, StorageSettings.SMALL);
  }

  TestNode(Disk disk, Path directory, StorageSettings settings) throws StorageException {
    storage =
        NodeStorage.open(
            disk,
            directory,
            FOUNDER.clusterId(),
            FOUNDER.nodeId(),
            settings,
            backgroundTasks::add,
            failures::add);
    channel = storage.createChannel(loopTasks::add);
  }

  static void formatDirectory(Disk disk, Path directory) throws StorageException {
    NodeStorage.format(disk, directory, FOUNDER, new SplittableRandom(1));
  }

  static LogEntry createEntry(long index, long term, int payloadBytes) {
    return new LogEntry(
        index, term, 10 * index, (int) (index % 256), createBytes(31 * index + term, payloadBytes));
  }

  public static SnapshotDescriptor createDescriptor(long index, long term) {
    return new SnapshotDescriptor(index, term, 10 * index, ByteString.copyFromUtf8("at " + index));
  }

  /** Returns bytes that depend only on {@code seed}, also across JDK releases. */
  public static byte[] createBytes(long seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  /** Runs the loop, the writer and the background tasks until none has work. */
  void runUntilIdle() {
    channel.flush();
    while (storage.hasPendingWrites() || !loopTasks.isEmpty() || !backgroundTasks.isEmpty()) {
      runTasks(backgroundTasks);
      storage.runWriterStep();
      runTasks(loopTasks);
      channel.flush();
    }
  }

  void saveSnapshot(
      GroupStorage group, SnapshotDescriptor descriptor, byte[] content, List<LogEntry> entries) {
    group.saveSnapshot(descriptor, output -> output.write(content), entries, () -> {});
    runUntilIdle();
  }

  byte[] loadSnapshot(GroupStorage group) {
    AtomicReference<byte[]> content = new AtomicReference<>();
    group.loadSnapshot(InputStream::readAllBytes, content::set);
    runUntilIdle();
    assertThat(failures).isEmpty();
    return content.get();
  }

  static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public void close() throws StorageException {
    storage.close();
  }
}
