package dev.quorate.testkit.fault.inprocess;

import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.DiskFile;
import dev.quorate.raft.storage.disk.FileIdentity;
import dev.quorate.raft.storage.disk.FileSystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;

/**
 * The real file system with a configurable fsync delay and a simulated power loss.
 *
 * <p>A power loss reverts every write whose fsync has not returned, including one in progress.
 * Created, renamed and deleted names survive it: reverting them would alter the change times by
 * which a node recognizes a restored copy. The simulated disk covers the loss of names.
 */
public final class FaultyDisk implements Disk {
  private final Disk disk = new FileSystemDisk();
  private final Map<Path, UndoLog> undoLogs = new ConcurrentHashMap<>();

  /** Mutations hold the read lock. A power loss takes the write lock and never releases it. */
  private final StampedLock powerLock = new StampedLock();

  private volatile long fsyncDelayMs;

  /** Adds {@code delayMs} to each later fsync. */
  public void setFsyncDelayMs(long delayMs) {
    fsyncDelayMs = delayMs;
  }

  /** Discards unsynced writes. Every later mutation or fsync blocks forever. */
  public void losePower() throws IOException {
    powerLock.asWriteLock().lock();
    for (Map.Entry<Path, UndoLog> entry : undoLogs.entrySet()) {
      entry.getValue().revertWrites(entry.getKey());
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    runWhilePowered(() -> disk.createDirectories(directory));
  }

  @Override
  public List<String> listFiles(Path directory) throws IOException {
    return disk.listFiles(directory);
  }

  @Override
  public DiskFile createFile(Path file) throws IOException {
    runWhilePowered(() -> disk.createFile(file).close());
    return openFile(file);
  }

  @Override
  public DiskFile openFile(Path file) throws IOException {
    DiskFile diskFile = disk.openFile(file);
    long sizeBytes = diskFile.getSize();
    return new FaultyFile(diskFile, undoLogs.computeIfAbsent(file, _ -> new UndoLog(sizeBytes)));
  }

  @Override
  public void renameFile(Path source, Path target) throws IOException {
    runWhilePowered(
        () -> {
          disk.renameFile(source, target);
          undoLogs.remove(target);
          Optional.ofNullable(undoLogs.remove(source))
              .ifPresent(undoLog -> undoLogs.put(target, undoLog));
        });
  }

  @Override
  public void deleteFile(Path file) throws IOException {
    runWhilePowered(
        () -> {
          disk.deleteFile(file);
          undoLogs.remove(file);
        });
  }

  @Override
  public void forceDirectory(Path directory) throws IOException {
    delayFsync();
    runWhilePowered(() -> disk.forceDirectory(directory));
  }

  @Override
  public FileIdentity getFileIdentity(Path file) throws IOException {
    return disk.getFileIdentity(file);
  }

  @Override
  public Optional<Closeable> tryLockFile(Path file) throws IOException {
    return disk.tryLockFile(file);
  }

  private void runWhilePowered(Operation operation) throws IOException {
    long stamp = powerLock.readLock();
    try {
      operation.run();
    } finally {
      powerLock.unlockRead(stamp);
    }
  }

  private void delayFsync() throws InterruptedIOException {
    long delayMs = fsyncDelayMs;
    if (delayMs > 0) {
      try {
        Thread.sleep(delayMs);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted during the fsync delay");
      }
    }
  }

  private interface Operation {
    void run() throws IOException;
  }

  /** What one file held at its last fsync. */
  private static final class UndoLog {
    private record BeforeImage(long offset, ByteBuffer content) {}

    private final List<BeforeImage> beforeImages = new ArrayList<>();
    private long syncedSizeBytes;
    private boolean isDirty;

    UndoLog(long syncedSizeBytes) {
      this.syncedSizeBytes = syncedSizeBytes;
    }

    synchronized void recordWrite(DiskFile file, long offset, int lengthBytes) throws IOException {
      isDirty = true;
      if (offset < syncedSizeBytes) {
        ByteBuffer content =
            ByteBuffer.allocate((int) Math.min(lengthBytes, syncedSizeBytes - offset));
        file.read(content, offset);
        beforeImages.add(new BeforeImage(offset, content.flip()));
      }
    }

    synchronized void recordSync(long sizeBytes) {
      beforeImages.clear();
      syncedSizeBytes = sizeBytes;
      isDirty = false;
    }

    synchronized void revertWrites(Path file) throws IOException {
      if (!isDirty) {
        return;
      }
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        for (BeforeImage image : beforeImages.reversed()) {
          while (image.content().hasRemaining()) {
            channel.write(image.content(), image.offset() + image.content().position());
          }
        }
        channel.truncate(syncedSizeBytes);
      }
    }
  }

  private final class FaultyFile implements DiskFile {
    private final DiskFile file;
    private final UndoLog undoLog;

    FaultyFile(DiskFile file, UndoLog undoLog) {
      this.file = file;
      this.undoLog = undoLog;
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      file.read(target, offset);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      runWhilePowered(
          () -> {
            undoLog.recordWrite(file, offset, source.remaining());
            file.write(source, offset);
          });
    }

    @Override
    public void force() throws IOException {
      syncFile(file::force);
    }

    @Override
    public void forceWithMetadata() throws IOException {
      syncFile(file::forceWithMetadata);
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private void syncFile(Operation fsync) throws IOException {
      delayFsync();
      fsync.run();
      runWhilePowered(() -> undoLog.recordSync(file.getSize()));
    }
  }
}
