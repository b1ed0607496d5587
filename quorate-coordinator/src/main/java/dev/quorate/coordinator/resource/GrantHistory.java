package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.resource.Participation.Open;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The log index of each grant of the participations (V6). Snapshots omit it, so it decides no
 * applied result, and a key without a recorded grant counts as older than every index.
 */
final class GrantHistory {

  private static final long GRANT_BYTES = 40;

  private static final long UNDO_BYTES = 72;

  /** The recent undos only have to span a wait and its repetition. */
  static final long MAX_RECENT_UNDO_BYTES = 32 << 10;

  private final ArrayDeque<Undo> recentUndos = new ArrayDeque<>();

  private long grantCount;
  private long recentUndoBytes;
  private long lastEvictedUndoIndex;

  @SuppressWarnings("ArrayRecordComponent") // The arrays are never modified.
  private record Undo(long index, long[] writeKeys, long[] marks, @Nullable Grant lastGrant) {
    long estimateSizeBytes() {
      long sizeBytes = UNDO_BYTES + (long) Long.BYTES * (writeKeys.length + marks.length);
      for (Grant grant = lastGrant; grant != null; grant = grant.previous()) {
        sizeBytes += GRANT_BYTES;
      }
      return sizeBytes;
    }
  }

  /** Returns the next {@code lastGrant} of {@code holder}, which does not include the grant yet. */
  Grant recordGrant(Open holder, long index) {
    grantCount++;
    return new Grant(
        index,
        holder.writeKeys().length,
        holder.reservationKeys().length,
        holder.marks().length,
        holder.lastGrant());
  }

  void recordUndo(Participation undone, long index) {
    Undo undo = new Undo(index, undone.writeKeys(), undone.marks(), undone.lastGrant());
    recentUndos.add(undo);
    recentUndoBytes += undo.estimateSizeBytes();
    limitRecentUndos(MAX_RECENT_UNDO_BYTES);
  }

  void limitRecentUndos(long maxBytes) {
    while (recentUndoBytes > maxBytes) {
      Undo evicted = recentUndos.remove();
      recentUndoBytes -= evicted.estimateSizeBytes();
      lastEvictedUndoIndex = evicted.index();
    }
  }

  UndoHistory findUndosOfEarlierGrants(long grantIndex) {
    UndoHistory history = new UndoHistory();
    history.raiseFloor(lastEvictedUndoIndex);
    for (Undo undo : recentUndos) {
      Grant later = findFirstGrantAfter(undo.lastGrant(), grantIndex);
      history.recordKeys(
          later == null ? undo.writeKeys() : Arrays.copyOf(undo.writeKeys(), later.writeCount()),
          later == null ? undo.marks() : Arrays.copyOf(undo.marks(), later.markCount()),
          undo.index());
    }
    return history;
  }

  private static @Nullable Grant findFirstGrantAfter(@Nullable Grant lastGrant, long index) {
    Grant first = null;
    for (Grant grant = lastGrant;
        grant != null && grant.index() > index;
        grant = grant.previous()) {
      first = grant;
    }
    return first;
  }

  /** Counts the grants of {@code holder}, which was a compact participation. */
  void addHolder(Open holder) {
    for (Grant grant = holder.lastGrant(); grant != null; grant = grant.previous()) {
      grantCount++;
    }
  }

  /** Follows the release of {@code holder}, or precedes its replacement by one without grants. */
  void removeHolder(Participation holder) {
    for (Grant grant = holder.lastGrant(); grant != null; grant = grant.previous()) {
      grantCount--;
    }
  }

  LongList listKeysGrantedAfter(Participation holder, KeyMode mode, long index) {
    long[] keys =
        switch (mode) {
          case WRITE -> holder.writeKeys();
          case RESERVATION -> holder.reservationKeys();
          case MARK -> holder.marks();
          case AMOUNT -> LongArraySets.EMPTY;
        };
    int startIndex = keys.length;
    if (findFirstGrantAfter(holder.lastGrant(), index) instanceof Grant grant) {
      startIndex =
          switch (mode) {
            case WRITE -> grant.writeCount();
            case RESERVATION -> grant.reservationCount();
            case MARK -> grant.markCount();
            case AMOUNT -> 0;
          };
    }
    return LongArrayList.wrap(keys).subList(startIndex, keys.length);
  }

  long getRecentUndoBytes() {
    return recentUndoBytes;
  }

  long estimateSizeBytes() {
    return GRANT_BYTES * grantCount + recentUndoBytes;
  }
}
