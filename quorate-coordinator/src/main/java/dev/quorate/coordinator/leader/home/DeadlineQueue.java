package dev.quorate.coordinator.leader.home;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Ids ordered by a coarse due time, at eight bytes each. An id cannot be removed early. */
final class DeadlineQueue {
  private static final long BUCKET_MS = 16;

  private final Long2ObjectSortedMap<LongArrayList> idsByBucket = new Long2ObjectAVLTreeMap<>();

  void add(long id, long dueMs) {
    idsByBucket.computeIfAbsent(Math.ceilDiv(dueMs, BUCKET_MS), _ -> new LongArrayList()).add(id);
  }

  boolean hasDue(long nowMs) {
    return !idsByBucket.isEmpty() && idsByBucket.firstLongKey() * BUCKET_MS <= nowMs;
  }

  /** Removes one of the earliest ids. */
  long removeNext() {
    long bucket = idsByBucket.firstLongKey();
    LongArrayList ids = idsByBucket.get(bucket);
    if (ids.size() == 1) {
      idsByBucket.remove(bucket);
    }
    return ids.popLong();
  }
}
