package dev.quorate.raft.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. One thread uses it at a time. */
public interface DiskFile extends Closeable {
  /** Returns the size in bytes, including writes that are not durable yet. */
  long getSize() throws IOException;

  /**
   * Fills the remainder of {@code target} with the bytes at {@code offset}.
   *
   * @throws java.io.EOFException if the file ends before {@code target} is full
   */
  void read(ByteBuffer target, long offset) throws IOException;

  /** Writes the remainder of {@code source} at {@code offset}, extending the file if necessary. */
  void write(ByteBuffer source, long offset) throws IOException;

  /**
   * Makes the content and size durable ({@code fdatasync}). After a failure the unsynced writes may
   * be readable and yet never become durable, so the call must not be retried.
   */
  void force() throws IOException;

  /** Like {@link #force}, and also makes the {@link FileIdentity} durable ({@code fsync}). */
  void forceWithMetadata() throws IOException;
}
