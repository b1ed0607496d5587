package dev.quorate.jdbc.internal.sql;

import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cache whose keys are statements, and whose size their length bounds. Every execution has
 * several hits, so a hit takes no lock and normally writes nothing. Eviction uses the CLOCK
 * algorithm. Thread-safe.
 */
public final class SqlCache<T> {
  static final long MAX_CHARACTER_COUNT = 1_000_000;
  static final int ENTRY_OVERHEAD_CHARACTER_COUNT = 200;

  private static final class Entry<T> {
    final T value;

    /** Set by a hit, and cleared by the eviction. A race only changes which entry is evicted. */
    boolean isReferenced;

    Entry(T value) {
      this.value = value;
    }
  }

  private final Map<String, Entry<T>> entries = new ConcurrentHashMap<>();
  private Iterator<Map.Entry<String, Entry<T>>> clockHand = entries.entrySet().iterator();
  private long characterCount;

  public @Nullable T findValue(String sql) {
    Entry<T> entry = entries.get(sql);
    if (entry == null) {
      return null;
    } else if (!entry.isReferenced) {
      entry.isReferenced = true;
    }
    return entry.value;
  }

  /** Returns whether {@code sql} was absent. A statement that exceeds the limit is not stored. */
  public synchronized boolean putValue(String sql, T value) {
    if (computeWeight(sql) > MAX_CHARACTER_COUNT) {
      return true;
    }
    boolean isAbsent = !entries.containsKey(sql);
    if (isAbsent) {
      characterCount += computeWeight(sql);
      evictEntries();
    }
    entries.put(sql, new Entry<>(value));
    return isAbsent;
  }

  private void evictEntries() {
    // Concurrent hits could otherwise keep the hand from finding an entry.
    int remainingSkipCount = entries.size();
    while (characterCount > MAX_CHARACTER_COUNT) {
      if (!clockHand.hasNext()) {
        clockHand = entries.entrySet().iterator();
      }
      Map.Entry<String, Entry<T>> candidate = clockHand.next();
      if (candidate.getValue().isReferenced && remainingSkipCount-- > 0) {
        candidate.getValue().isReferenced = false;
      } else if (entries.remove(candidate.getKey()) != null) {
        characterCount -= computeWeight(candidate.getKey());
      }
    }
  }

  private static long computeWeight(String sql) {
    return (long) sql.length() + ENTRY_OVERHEAD_CHARACTER_COUNT;
  }
}
