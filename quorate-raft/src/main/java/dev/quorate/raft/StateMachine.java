package dev.quorate.raft;

import dev.quorate.raft.storage.GroupStorage.SnapshotContent;
import java.io.IOException;
import java.io.InputStream;

/** The replicated application. All calls run on the replica's event loop unless noted. */
public interface StateMachine {
  /**
   * Applies a committed entry. Indexes are consecutive, except after a snapshot is installed.
   *
   * @param timeMs the group time at which the entry was appended; it never decreases
   * @param payload shared with the log, so it must not be modified; empty for Raft's own entries
   */
  void apply(long index, long term, long timeMs, byte[] payload);

  /** Returns the approximate heap size of the state. It is called at every tick. */
  long estimateSizeBytes();

  /** Returns a point-in-time view, which a background thread writes while entries are applied. */
  SnapshotContent captureSnapshot();

  /**
   * Decodes a snapshot on a background thread, without accessing the current state.
   *
   * @return an action that replaces the whole state. It runs on the event loop, or never.
   */
  Runnable readSnapshot(InputStream input) throws IOException;

  /** Signals that this replica leads and has applied every entry of the terms before this one. */
  void startLeading(long term);

  /**
   * Ends the period that {@link #startLeading} began. Entries that were appended but not applied
   * may or may not commit.
   */
  void stopLeading();
}
