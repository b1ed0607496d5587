package dev.quorate.raft.storage.log;

import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.directory.TaskQueue;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.log.BatchHeader.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Prepares the next segment in the background, by recycling a released one or zero-filling a new
 * one. An fsync into allocated blocks needs no file system journal commit, and is several times as
 * fast as one that extends the file.
 */
public final class SegmentPool {
  /** The bytes between syncs while zero-filling, which bounds the delay for the log's fsyncs. */
  private static final int FILL_STEP_BYTES = 1 << 20;

  private final NumberedFiles files;
  private final StorageSettings settings;
  private final TaskQueue tasks;

  /** The sizes of released segments by number. Only {@link #tasks} accesses it. */
  private final NavigableMap<Long, Long> spareSegments = new TreeMap<>();

  private volatile long preparedSegment;

  public SegmentPool(NumberedFiles files, StorageSettings settings, TaskQueue tasks) {
    this.files = files;
    this.settings = settings;
    this.tasks = tasks;
  }

  /** Returns whether segment {@code number} exists durably at its full size. */
  boolean isPrepared(long number) {
    return preparedSegment == number;
  }

  /** Starts to prepare the segment after {@code current}. */
  public void prepareSuccessor(Segment current) {
    long number = current.number() + 1;
    int sizeBytes =
        Math.clamp(
            2L * current.sizeBytes(), settings.minSegmentBytes(), settings.maxSegmentBytes());
    tasks.submitTask(
        "prepare log segment " + number,
        () -> {
          if (!recycleSegment(number, sizeBytes)) {
            createSegment(number, sizeBytes);
          }
          files.forceDirectory();
          preparedSegment = number;
        });
  }

  /**
   * Takes over a segment that a durable batch has released.
   *
   * @param maxSpareBytes the total size above which released segments are deleted
   */
  void releaseSegment(long number, long sizeBytes, long maxSpareBytes) {
    tasks.submitTask(
        "release log segment " + number,
        () -> {
          spareSegments.put(number, sizeBytes);
          while (spareSegments.values().stream().mapToLong(size -> size).sum() > maxSpareBytes) {
            files.deleteFile(spareSegments.pollFirstEntry().getKey());
          }
        });
  }

  private boolean recycleSegment(long number, int sizeBytes) throws IOException {
    while (!spareSegments.isEmpty()) {
      var spare = spareSegments.pollFirstEntry();
      if (spare.getValue() >= sizeBytes && spare.getValue() <= 2L * settings.maxSegmentBytes()) {
        files.disk().renameFile(files.getPath(spare.getKey()), files.getPath(number));
        return true;
      }
      files.deleteFile(spare.getKey());
    }
    return false;
  }

  private void createSegment(long number, int sizeBytes) throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(sizeBytes, FILL_STEP_BYTES));
    try (DiskFile file = files.createFile(number)) {
      for (int offset = 0; offset < sizeBytes; offset += zeros.capacity()) {
        file.write(zeros.clear().limit(Math.min(zeros.capacity(), sizeBytes - offset)), offset);
        file.force();
      }
    }
  }
}
