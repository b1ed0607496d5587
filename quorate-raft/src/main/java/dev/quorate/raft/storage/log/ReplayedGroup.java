package dev.quorate.raft.storage.log;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.RecoveredState;
import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.snapshot.StoredSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of one group as replay rebuilds it. Replay starts at a segment boundary, so the first
 * entries that it sees may precede the group's last checkpoint, which then supersedes them.
 */
public final class ReplayedGroup {
  private final Deque<LogEntry> entries = new ArrayDeque<>();
  private ByteString hardState = ByteString.EMPTY;
  private StoredSnapshot snapshot = StoredSnapshot.NONE;
  private @Nullable RecoveryReason recoveryReason;

  void appendEntry(LogEntry entry) {
    while (!entries.isEmpty() && entries.getLast().index() != entry.index() - 1) {
      entries.removeLast();
    }
    entries.addLast(entry);
  }

  public void setState(ByteString newHardState, @Nullable RecoveryReason reason) {
    hardState = newHardState;
    recoveryReason = reason;
  }

  void markRecovering(RecoveryReason reason) {
    recoveryReason = reason;
  }

  /** Replaces the snapshot and discards the entries that it covers. */
  void compactLog(StoredSnapshot newSnapshot) {
    snapshot = newSnapshot;
    while (!entries.isEmpty() && entries.getFirst().index() <= snapshot.descriptor().index()) {
      entries.removeFirst();
    }
  }

  /** Replaces the snapshot and discards all entries. */
  void resetLog(StoredSnapshot newSnapshot) {
    snapshot = newSnapshot;
    entries.clear();
  }

  /** Returns whether the entries start right after the snapshot. */
  boolean isContiguous() {
    return entries.isEmpty() || entries.getFirst().index() == snapshot.descriptor().index() + 1;
  }

  public boolean hasLog() {
    return !entries.isEmpty() || snapshot.descriptor().index() > 0;
  }

  public StoredSnapshot getSnapshot() {
    return snapshot;
  }

  Iterable<LogEntry> getEntries() {
    return entries;
  }

  LogRecord.State createStateRecord(int groupId) {
    return new LogRecord.State(groupId, hardState, recoveryReason);
  }

  public RecoveredState createRecoveredState() {
    return new RecoveredState(
        hardState,
        snapshot.descriptor(),
        List.copyOf(entries),
        Optional.ofNullable(recoveryReason));
  }
}
