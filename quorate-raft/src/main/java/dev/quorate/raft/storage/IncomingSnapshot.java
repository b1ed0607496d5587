package dev.quorate.raft.storage;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/**
 * A snapshot file that is being received from a peer. All chunks must come from one {@link
 * OutgoingSnapshot}. Calls and callbacks run on the group's loop.
 */
public interface IncomingSnapshot extends AutoCloseable {
  /** The state of the transfer after a chunk. */
  enum Status {
    /** The chunk is written and more are expected. */
    INCOMPLETE,
    /** The file is complete, verified and durable, so {@link #install} may be called. */
    COMPLETE,
    /** This or an earlier chunk failed verification; close the transfer and start again. */
    CORRUPT
  }

  /** Returns the offset of the chunk that {@link #writeChunk} expects next. */
  long getNextOffset();

  /**
   * Verifies and writes the next chunk in the background. The caller bounds the number of chunks in
   * progress, for example by acknowledging each one from {@code onWritten}.
   */
  void writeChunk(ByteString chunk, Consumer<Status> onWritten);

  /**
   * Makes this the group's snapshot and discards all log entries, as one write whose durability
   * {@link GroupStorage#runWhenDurable} reports. The snapshot's index must be at least that of
   * {@link GroupStorage#getSnapshot}. The next entry follows the snapshot.
   */
  void install();

  /** Cancels pending callbacks and deletes the file. Does nothing after {@link #install}. */
  @Override
  void close();
}
