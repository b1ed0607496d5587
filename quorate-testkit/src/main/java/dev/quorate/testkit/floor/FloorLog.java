package dev.quorate.testkit.floor;

import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A preallocated file with a thread that writes and syncs one block at a time, as a node does. */
final class FloorLog implements Closeable {
  private static final int BLOCK_COUNT = 256;

  private final Disk disk;
  private final Path path;
  private final DiskFile file;
  private final ByteBuffer block = ByteBuffer.allocate(StorageSettings.BLOCK_BYTES);
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private long blockIndex;

  /** Creates {@code path}, which {@link #close} deletes. */
  FloorLog(Disk disk, Path path) throws IOException {
    this.disk = disk;
    this.path = path;
    try (DiskFile created = disk.createFile(path)) {
      created.write(ByteBuffer.allocate(BLOCK_COUNT * block.capacity()), 0);
      created.forceWithMetadata();
    }
    file = disk.openFileForBlockWrites(path, block.capacity());
  }

  /** Hands a block to the log's thread, which skips the disk unless {@code isSynced}. */
  CompletableFuture<Void> appendBlock(boolean isSynced) {
    return CompletableFuture.runAsync(isSynced ? this::syncBlock : () -> {}, thread);
  }

  @Override
  public void close() throws IOException {
    thread.close();
    file.close();
    disk.deleteFile(path);
  }

  private void syncBlock() {
    try {
      file.write(block.clear(), blockIndex++ % BLOCK_COUNT * block.capacity());
      file.force();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + path, e);
    }
  }
}
