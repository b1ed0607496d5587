package dev.quorate.raft.storage;

import java.util.function.IntConsumer;

/**
 * One event loop's access to the node's write-ahead log. The groups of the loop write into the
 * channel's buffer, and {@link #flush} passes that buffer to the log writer. All calls and all
 * callbacks run on the loop.
 */
public interface LogChannel {
  /** Opens the storage of {@code groupId}, which must not be open on any channel. */
  GroupStorage openGroup(int groupId);

  /**
   * Passes the id of a group to {@code listener} before each callback of its storage, so that the
   * loop can skip the other groups in that turn.
   */
  void setCallbackListener(IntConsumer listener);

  /**
   * Submits the writes and durability callbacks of this turn, without blocking. Call it at the end
   * of every turn, including a turn that only ran a storage callback. It is free when there is
   * nothing to submit.
   */
  void flush();

  /**
   * Returns whether the disk has fallen behind: too many bytes await fsync, or the log has reached
   * its size limit because snapshots are slow. The caller must stop accepting new entries while
   * this is true; that is what bounds memory and disk use.
   */
  boolean isOverloaded();
}
