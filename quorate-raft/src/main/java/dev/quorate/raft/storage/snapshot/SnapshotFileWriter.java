package dev.quorate.raft.storage.snapshot;

import dev.quorate.raft.storage.directory.Lifecycle;
import dev.quorate.raft.storage.directory.NumberedFiles;
import dev.quorate.raft.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Appends encoded chunks to a new snapshot file. */
final class SnapshotFileWriter implements Closeable {
  /**
   * The log's fsync queues behind whatever the device is writing, so a snapshot is synced in steps
   * instead of all at once.
   */
  private static final int FORCE_INTERVAL_BYTES = 1 << 20;

  private final NumberedFiles files;
  private final Lifecycle lifecycle;
  private final DiskFile file;
  private long sizeBytes;
  private long forcedBytes;

  SnapshotFileWriter(NumberedFiles files, long fileNumber, Lifecycle lifecycle) throws IOException {
    this.files = files;
    this.lifecycle = lifecycle;
    this.file = files.createFile(fileNumber);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Appends {@code chunk}. After the {@code last} one the file and its name are durable. */
  void writeChunk(ByteBuffer chunk, boolean last) throws IOException {
    lifecycle.checkRunning();
    long offset = sizeBytes;
    sizeBytes += chunk.remaining();
    file.write(chunk, offset);
    if (last || sizeBytes - forcedBytes >= FORCE_INTERVAL_BYTES) {
      file.force();
      forcedBytes = sizeBytes;
    }
    if (last) {
      files.forceDirectory();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
