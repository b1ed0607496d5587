package dev.quorate.raft.storage.log;

import com.google.protobuf.ByteString;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.RecoveryReason;
import dev.quorate.raft.storage.snapshot.StoredSnapshot;
import org.jspecify.annotations.Nullable;

/** One change to the durable state of a group. A batch of the log is a sequence of these. */
public sealed interface LogRecord {
  int groupId();

  /** Appends {@code entry}, discarding any entries at or after its index. */
  record Append(int groupId, LogEntry entry) implements LogRecord {}

  /** Replaces the hard state and the recovery reason. */
  record State(int groupId, ByteString hardState, @Nullable RecoveryReason recoveryReason)
      implements LogRecord {}

  /** Replaces the snapshot and discards the entries that it covers. */
  record Compact(int groupId, StoredSnapshot snapshot) implements LogRecord {}

  /** Replaces the snapshot and discards all entries. */
  record Reset(int groupId, StoredSnapshot snapshot) implements LogRecord {}

  /** Deletes the group. */
  record Drop(int groupId) implements LogRecord {}
}
