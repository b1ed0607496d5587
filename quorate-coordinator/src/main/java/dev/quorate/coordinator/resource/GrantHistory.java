package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.resource.Participation.Open;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * The log index of each grant of the participations (V6). Snapshots omit it, so it decides no
 * applied result, and a key without a recorded grant counts as older than every index.
 */
final class GrantHistory {
  private static final long HOLDER_BYTES = 32;
  private static final long GRANT_BYTES = 40;

  private final Long2ObjectMap<Grant> lastGrants = new Long2ObjectOpenHashMap<>();
  private long grantCount;

  /** The counts are those before the grant, which appends to the arrays of its participation. */
  private record Grant(
      long index, int writeCount, int reservationCount, int markCount, @Nullable Grant previous) {}

  /** Records a grant that {@code holder} does not include yet. */
  void recordGrant(Open holder, long index) {
    grantCount++;
    lastGrants.put(
        holder.transactionId(),
        new Grant(
            index,
            holder.writeKeys().length,
            holder.reservationKeys().length,
            holder.marks().length,
            lastGrants.get(holder.transactionId())));
  }

  void removeHolder(long transactionId) {
    for (Grant grant = lastGrants.remove(transactionId); grant != null; grant = grant.previous()) {
      grantCount--;
    }
  }

  LongList listKeysGrantedAfter(Participation holder, KeyMode mode, long index) {
    long[] keys =
        switch (mode) {
          case WRITE -> holder.writeKeys();
          case RESERVATION -> holder.reservationKeys();
          case MARK -> holder.marks();
        };
    int startIndex = keys.length;
    for (Grant grant = lastGrants.get(holder.transactionId());
        grant != null && grant.index() > index;
        grant = grant.previous()) {
      startIndex =
          switch (mode) {
            case WRITE -> grant.writeCount();
            case RESERVATION -> grant.reservationCount();
            case MARK -> grant.markCount();
          };
    }
    return LongArrayList.wrap(keys).subList(startIndex, keys.length);
  }

  long estimateSizeBytes() {
    return HOLDER_BYTES * lastGrants.size() + GRANT_BYTES * grantCount;
  }
}
