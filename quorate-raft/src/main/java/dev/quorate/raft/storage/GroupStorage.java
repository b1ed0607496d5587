package dev.quorate.raft.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;

/**
 * The durable state of one replica: hard state, log entries and the latest snapshot.
 *
 * <p>All calls and callbacks run on the event loop of the group's {@link LogChannel}. No call
 * blocks, and no callback runs inside the call that registered it. Writes become durable in call
 * order, and all writes between two {@link LogChannel#flush} calls are atomic. After an I/O error
 * the node's failure handler runs and nothing is reported as durable again.
 */
public interface GroupStorage {
  /** Returns the state at startup. Call it once: storage does not retain the entries. */
  RecoveredState takeRecoveredState();

  /**
   * Sets the handler that runs when this group prevents the oldest log segment from being recycled.
   * It should call {@link #saveSnapshot}, even if nothing was applied since the last snapshot. If
   * it cannot, the request is repeated later.
   */
  void setSnapshotRequestHandler(Runnable handler);

  /**
   * Appends {@code entry}. Its index must be greater than the snapshot's and at most the last index
   * plus one. An existing entry at that index and all later entries are discarded.
   */
  void appendEntry(LogEntry entry);

  /** Replaces the hard state (term, vote and so on), which storage does not interpret. */
  void saveHardState(ByteString hardState);

  /** Marks the replica as recovering, across restarts, until {@link #clearRecovering}. */
  void markRecovering(RecoveryReason reason);

  /** Records that the replica has caught up, so that a restart no longer reports a reason. */
  void clearRecovering();

  /** Runs {@code callback} once all earlier writes are durable. Callbacks run in call order. */
  void runWhenDurable(Runnable callback);

  /** Returns the latest snapshot, or {@link SnapshotDescriptor#NONE}. */
  SnapshotDescriptor getSnapshot();

  /** Returns the file size of the latest snapshot, or 0 if there is none. */
  long getSnapshotSizeBytes();

  /** Returns whether a {@link #saveSnapshot} call is in progress. */
  boolean isSavingSnapshot();

  /**
   * Writes a snapshot in the background and releases the log before it. Must not be called while
   * {@link #isSavingSnapshot}. Appends may continue meanwhile.
   *
   * @param snapshot the position of the last applied entry. If its index equals that of {@link
   *     #getSnapshot}, including 0, the existing file is normally kept and {@code content} is not
   *     called.
   * @param content writes the state at that position, on a background thread
   * @param laterEntries all entries after that position, which are copied to the end of the log
   * @param onFinished runs when the snapshot is durable, or was superseded by an installed one
   */
  void saveSnapshot(
      SnapshotDescriptor snapshot,
      SnapshotContent content,
      List<LogEntry> laterEntries,
      Runnable onFinished);

  /**
   * Runs {@code loader} on the content of the latest snapshot, which must exist, on a background
   * thread, and passes its result to {@code onLoaded}. Loads complete in call order.
   */
  <T> void loadSnapshot(SnapshotLoader<T> loader, Consumer<T> onLoaded);

  /** Opens the latest snapshot, which must exist, for transfer to a peer. */
  OutgoingSnapshot openOutgoingSnapshot();

  /** Starts to receive {@code snapshot} from a peer's {@link OutgoingSnapshot}. */
  IncomingSnapshot openIncomingSnapshot(SnapshotDescriptor snapshot);

  /**
   * Deletes all state of the group and cancels its pending callbacks. This object becomes unusable.
   * The group may be opened again after {@code onDropped} has run, and is then recovering.
   */
  void dropGroup(Runnable onDropped);

  /**
   * Like {@link #dropGroup}, but first writes the group to a data directory of its own under {@code
   * superseded}. The other parameters are those of {@link #saveSnapshot}.
   */
  void archiveGroup(
      SnapshotDescriptor snapshot,
      SnapshotContent content,
      List<LogEntry> laterEntries,
      Runnable onDropped);

  /** A point-in-time view of a state machine. */
  @FunctionalInterface
  interface SnapshotContent {
    /** Writes the state to {@code output}, which is buffered and need not be closed. */
    void writeTo(OutputStream output) throws IOException;
  }

  /** Decodes what a {@link SnapshotContent} wrote. */
  @FunctionalInterface
  interface SnapshotLoader<T> {
    /** Reads {@code input}, which is buffered and returns only bytes with a verified checksum. */
    T readFrom(InputStream input) throws IOException;
  }
}
