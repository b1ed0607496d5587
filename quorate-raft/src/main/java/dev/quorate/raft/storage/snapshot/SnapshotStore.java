package dev.quorate.raft.storage.snapshot;

import dev.quorate.raft.storage.GroupStorage.SnapshotContent;
import dev.quorate.raft.storage.GroupStorage.SnapshotLoader;
import dev.quorate.raft.storage.SnapshotDescriptor;
import dev.quorate.raft.storage.directory.Lifecycle;
import dev.quorate.raft.storage.directory.Lifecycle.DiskTask;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.directory.TaskQueue;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The snapshot files of a node and the background tasks that access them.
 *
 * <p>A file counts only once a log record names it, so it is written under its final name, and
 * startup deletes the files that no record names. Result callbacks run on a background thread.
 */
public final class SnapshotStore implements Closeable {
  private final NumberedFiles files;
  private final int chunkBytes;
  private final Executor executor;
  private final Lifecycle lifecycle;
  private final AtomicLong lastFileNumber;
  private final Set<Closeable> openFiles = ConcurrentHashMap.newKeySet();

  /** One snapshot is written at a time, which bounds the load on the disk and the processors. */
  private final TaskQueue writeTasks;

  /** Short tasks. A file is opened and deleted here, so it is open before it can be deleted. */
  private final TaskQueue fileTasks;

  /** Loads run in parallel across groups, so that a restart is limited by the largest one. */
  private final ConcurrentHashMap<Integer, TaskQueue> loadTasksByGroup = new ConcurrentHashMap<>();

  public SnapshotStore(
      NumberedFiles files,
      long lastFileNumber,
      int chunkBytes,
      Executor executor,
      Lifecycle lifecycle) {
    this.files = files;
    this.lastFileNumber = new AtomicLong(lastFileNumber);
    this.chunkBytes = chunkBytes;
    this.executor = executor;
    this.lifecycle = lifecycle;
    this.writeTasks = new TaskQueue(executor, lifecycle);
    this.fileTasks = new TaskQueue(executor, lifecycle);
  }

  public void writeSnapshot(
      int groupId,
      SnapshotDescriptor descriptor,
      SnapshotContent content,
      Consumer<StoredSnapshot> onDurable) {
    long fileNumber = allocateFileNumber();
    writeTasks.submitTask(
        "write a snapshot of group " + groupId,
        () -> {
          SnapshotFileWriter writer = openWriter(fileNumber);
          SnapshotOutputStream output =
              new SnapshotOutputStream(new SnapshotCodec(groupId, descriptor), writer, chunkBytes);
          content.writeTo(output);
          output.finishFile();
          closeFile(writer);
          onDurable.accept(new StoredSnapshot(descriptor, fileNumber, writer.getSizeBytes()));
        });
  }

  public <T> void loadSnapshot(
      int groupId, StoredSnapshot snapshot, SnapshotLoader<T> loader, Consumer<T> onLoaded) {
    String operation = "load the snapshot of group " + groupId;
    TaskQueue loadTasks =
        loadTasksByGroup.computeIfAbsent(groupId, _ -> new TaskQueue(executor, lifecycle));
    submitFileTask(
        operation,
        () -> {
          SnapshotFileReader reader = openReader(groupId, snapshot);
          loadTasks.submitTask(
              operation,
              () -> {
                T result = loader.readFrom(new SnapshotInputStream(reader, lifecycle));
                closeFile(reader);
                onLoaded.accept(result);
              });
        });
  }

  /** Deletes a snapshot that no durable record needs. */
  public void deleteSnapshot(StoredSnapshot snapshot) {
    if (snapshot.hasFile()) {
      deleteFile(snapshot.fileNumber());
    }
  }

  void deleteFile(long fileNumber) {
    submitFileTask("delete snapshot " + fileNumber, () -> files.deleteFile(fileNumber));
  }

  void submitFileTask(String operation, DiskTask task) {
    fileTasks.submitTask(operation, task);
  }

  long allocateFileNumber() {
    return lastFileNumber.incrementAndGet();
  }

  SnapshotFileWriter openWriter(long fileNumber) throws IOException {
    SnapshotFileWriter writer = new SnapshotFileWriter(files, fileNumber, lifecycle);
    openFiles.add(writer);
    return writer;
  }

  SnapshotFileReader openReader(int groupId, StoredSnapshot snapshot) throws IOException {
    SnapshotFileReader reader = new SnapshotFileReader(files, groupId, snapshot, chunkBytes);
    openFiles.add(reader);
    return reader;
  }

  /** Closes a result of {@link #openWriter} or {@link #openReader}. */
  void closeFile(Closeable file) throws IOException {
    if (openFiles.remove(file)) {
      file.close();
    }
  }

  /** Closes the files of unfinished tasks and transfers, after the storage has stopped. */
  @Override
  public void close() throws IOException {
    for (Closeable file : openFiles) {
      closeFile(file);
    }
  }
}
