package dev.quorate.raft.storage.directory;

import dev.quorate.raft.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * Guards all disk access after startup. The first failure stops the storage for good: after a
 * failed fsync the kernel may have discarded the data, and a retry would report success.
 */
public final class Lifecycle {
  /** An operation on the disk. */
  public @FunctionalInterface interface DiskTask {
    void run() throws IOException;
  }

  private final Path directory;
  private final Consumer<StorageException> onFailure;
  private final AtomicBoolean stopped = new AtomicBoolean();

  /** Shared by running tasks, so that {@link #stopAndCleanUp} can wait for them. */
  private final ReadWriteLock taskLock = new ReentrantReadWriteLock();

  private boolean cleanedUp;

  public Lifecycle(Path directory, Consumer<StorageException> onFailure) {
    this.directory = directory;
    this.onFailure = onFailure;
  }

  public boolean isStopped() {
    return stopped.get();
  }

  /** Ends a long task early once the storage has stopped. */
  public void checkRunning() throws IOException {
    if (isStopped()) {
      throw new IOException("the storage has stopped");
    }
  }

  /** Runs {@code task} unless the storage has stopped, and stops the storage if it throws. */
  public void runTask(String operation, DiskTask task) {
    try {
      runIfRunning(task);
    } catch (IOException | RuntimeException | Error failure) {
      if (stopped.compareAndSet(false, true)) {
        onFailure.accept(StorageException.wrapFailure(directory, operation, failure));
      }
    }
  }

  /** Refuses further tasks, waits for the running ones, and runs {@code cleanup} once. */
  public void stopAndCleanUp(DiskTask cleanup) throws IOException {
    stopped.set(true);
    taskLock.writeLock().lock();
    try {
      if (!cleanedUp) {
        cleanedUp = true;
        cleanup.run();
      }
    } finally {
      taskLock.writeLock().unlock();
    }
  }

  private void runIfRunning(DiskTask task) throws IOException {
    taskLock.readLock().lock();
    try {
      if (!isStopped()) {
        task.run();
      }
    } finally {
      taskLock.readLock().unlock();
    }
  }
}
