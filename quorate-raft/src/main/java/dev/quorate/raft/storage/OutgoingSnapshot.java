package dev.quorate.raft.storage;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A snapshot file that is being sent to a peer. It stays readable after a newer snapshot replaces
 * it, and occupies disk space until it is closed. Calls and callbacks run on the group's loop.
 */
public interface OutgoingSnapshot extends AutoCloseable {
  /** Returns the descriptor that the receiver needs. */
  SnapshotDescriptor getDescriptor();

  /** Returns the total size of all chunks, which is never 0. */
  long getSizeBytes();

  /**
   * Reads the chunk at {@code offset}, which is 0 or the end of another chunk and less than {@link
   * #getSizeBytes}. Chunks are at most 1 MiB, and reads complete in call order.
   *
   * @param onRead receives empty if the file is damaged. The caller then closes this transfer, and
   *     storage requests a replacement snapshot.
   */
  void readChunk(long offset, Consumer<Optional<ByteString>> onRead);

  /** Releases the file and cancels pending callbacks. */
  @Override
  void close();
}
