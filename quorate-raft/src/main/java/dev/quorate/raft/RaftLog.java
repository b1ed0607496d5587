package dev.quorate.raft;

import com.google.protobuf.ByteString;
import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.RecoveredState;
import dev.quorate.raft.storage.SnapshotDescriptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The tail of the log in memory, written through to storage, and the memberships that it defines.
 *
 * <p>Entries up to the base index are committed and have left memory. The base is independent of
 * the snapshot on disk, which may be older or newer.
 */
final class RaftLog {
  /** An entry for the state machine. A leader's first entry is an empty one. */
  static final int COMMAND_TYPE = 0;

  /** An entry whose payload is a {@link Membership}, in effect from the moment it is appended. */
  static final int MEMBERSHIP_TYPE = 1;

  private record MembershipVersion(long index, Membership membership) {}

  /** An fsync in progress. Truncation lowers the index that it will make durable. */
  private static final class PendingWrite {
    final long startMs;
    long lastIndex;

    PendingWrite(long startMs, long lastIndex) {
      this.startMs = startMs;
      this.lastIndex = lastIndex;
    }
  }

  private final GroupStorage storage;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final List<MembershipVersion> memberships = new ArrayList<>();
  private EntryBuffer entries = new EntryBuffer(0);
  private long baseTerm;
  private long baseTimeMs;
  private long commitIndex;
  private long durableIndex;
  private boolean hasUnflushedWrites;

  RaftLog(GroupStorage storage, RecoveredState state) {
    this.storage = storage;
    startAfterSnapshot(state.snapshot());
    state.entries().forEach(this::addToMemory);
    durableIndex = getLastIndex();
  }

  long getBaseIndex() {
    return entries.getBaseIndex();
  }

  long getLastIndex() {
    return entries.getLastIndex();
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  LogEntry getEntry(long index) {
    return entries.getEntry(index);
  }

  long getTerm(long index) {
    return index == getBaseIndex() ? baseTerm : getEntry(index).term();
  }

  long getTimeMs(long index) {
    return index == getBaseIndex() ? baseTimeMs : getEntry(index).timeMs();
  }

  LogPosition getPosition(long index) {
    return new LogPosition(getTerm(index), index);
  }

  /** Returns an upper bound of the term of the last command with a payload. */
  long findLastCommandTerm() {
    long index = getLastIndex();
    while (index > getBaseIndex() && getEntry(index).payload().length == 0) {
      index--;
    }
    return getTerm(index);
  }

  /**
   * Returns whether a command with a payload may have a term of at least {@code minTerm}. Any entry
   * up to the base index may be one.
   */
  boolean mayContainCommandSince(long minTerm) {
    long index = getLastIndex();
    while (index > getBaseIndex()
        && (getEntry(index).type() != COMMAND_TYPE || getEntry(index).payload().length == 0)) {
      index--;
    }
    return getTerm(index) >= minTerm;
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** Returns the size of the entries in memory after {@code afterIndex} up to {@code toIndex}. */
  long countBytes(long afterIndex, long toIndex) {
    return entries.countBytes(afterIndex, toIndex);
  }

  /** Returns the entries from {@code firstIndex} that fit {@code maxBytes}, but at least one. */
  List<LogEntry> getEntries(long firstIndex, long maxBytes) {
    List<LogEntry> batch = new ArrayList<>();
    for (long index = firstIndex; index <= getLastIndex(); index++) {
      if (index > firstIndex && countBytes(firstIndex - 1, index) > maxBytes) {
        break;
      }
      batch.add(getEntry(index));
    }
    return batch;
  }

  /** Returns whether the log has this entry. Below the base, only the order of terms is known. */
  boolean containsEntry(long index, long term) {
    return index < getBaseIndex()
        ? term <= baseTerm
        : index <= getLastIndex() && getTerm(index) == term;
  }

  /** Returns the membership in effect. It is the same object until it changes. */
  Membership getMembership() {
    return memberships.getLast().membership();
  }

  /** Returns the index of the entry or snapshot that defines {@link #getMembership}. */
  long getMembershipIndex() {
    return memberships.getLast().index();
  }

  boolean isMembershipCommitted() {
    return getMembershipIndex() <= commitIndex;
  }

  /** Returns the membership as of {@code index}, which must not precede the base index. */
  Membership getMembershipAt(long index) {
    int position = memberships.size() - 1;
    while (memberships.get(position).index() > index) {
      position--;
    }
    return memberships.get(position).membership();
  }

  /** Appends {@code entry}, and discards an uncommitted entry at its index and all later ones. */
  void appendEntry(LogEntry entry) {
    if (entry.index() <= commitIndex) {
      throw new IllegalStateException(entry + " is not after commit index " + commitIndex);
    }
    if (entry.index() <= getLastIndex()) {
      truncateAfter(entry.index() - 1);
    }
    addToMemory(entry);
    storage.appendEntry(entry);
    hasUnflushedWrites = true;
  }

  void appendMembership(long term, long timeMs, Membership membership) {
    byte[] payload = membership.encode().toByteArray();
    appendEntry(new LogEntry(getLastIndex() + 1, term, timeMs, MEMBERSHIP_TYPE, payload));
  }

  /** Raises the commit index to {@code index} if that is higher. */
  void advanceCommitIndex(long index) {
    if (index > getLastIndex()) {
      throw new IllegalStateException(
          "commit index %d exceeds last index %d".formatted(index, getLastIndex()));
    }
    commitIndex = Math.max(commitIndex, index);
  }

  /** Removes the committed entries up to {@code index} from memory. */
  void releaseEntries(long index) {
    while (getBaseIndex() < Math.min(index, commitIndex)) {
      LogEntry entry = entries.removeFirstEntry();
      baseTerm = entry.term();
      baseTimeMs = entry.timeMs();
    }
    while (memberships.size() > 1 && memberships.get(1).index() <= getBaseIndex()) {
      memberships.removeFirst();
    }
  }

  /** Replaces the log with {@code snapshot}, which storage has been told to install. */
  void resetToSnapshot(SnapshotDescriptor snapshot) {
    truncateAfter(commitIndex);
    startAfterSnapshot(snapshot);
    hasUnflushedWrites = true;
  }

  /** Arranges for the durable index to advance once this turn's writes are durable. */
  void flushWrites(long nowMs) {
    if (hasUnflushedWrites) {
      hasUnflushedWrites = false;
      pendingWrites.add(new PendingWrite(nowMs, getLastIndex()));
      storage.runWhenDurable(() -> durableIndex = pendingWrites.remove().lastIndex);
    }
  }

  /** Returns how long the oldest write has awaited its fsync, or 0 if none does. */
  long getWriteDelayMs(long nowMs) {
    return pendingWrites.isEmpty() ? 0 : nowMs - pendingWrites.element().startMs;
  }

  private void startAfterSnapshot(SnapshotDescriptor snapshot) {
    entries = new EntryBuffer(snapshot.index());
    baseTerm = snapshot.term();
    baseTimeMs = snapshot.timeMs();
    commitIndex = snapshot.index();
    memberships.clear();
    memberships.add(
        new MembershipVersion(
            snapshot.index(),
            snapshot.index() == 0 ? Membership.EMPTY : Membership.decode(snapshot.metadata())));
  }

  private void addToMemory(LogEntry entry) {
    entries.addEntry(entry);
    if (entry.type() == MEMBERSHIP_TYPE) {
      Membership membership = Membership.decode(ByteString.copyFrom(entry.payload()));
      memberships.add(new MembershipVersion(entry.index(), membership));
    }
  }

  private void truncateAfter(long index) {
    while (getLastIndex() > index) {
      entries.removeLastEntry();
    }
    while (getMembershipIndex() > index) {
      memberships.removeLast();
    }
    durableIndex = Math.min(durableIndex, index);
    for (PendingWrite write : pendingWrites) {
      write.lastIndex = Math.min(write.lastIndex, index);
    }
  }
}
