package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.ReadKey;
import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.Set;

/**
 * The rows at which a write has just met another transaction's lock. They are named by the read
 * keys of the write, which are known before it runs. Thread-safe.
 */
public final class ContendedRows {
  /** A row that stays contended costs one replay in this time. */
  private static final Duration RETENTION = Duration.ofSeconds(1);

  private static final int MAX_ENTRY_COUNT = 10_000;

  private final Cache<Integer, Boolean> keyHashes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(RETENTION)
          .maximumSize(MAX_ENTRY_COUNT)
          .build();

  boolean isEmpty() {
    return keyHashes.estimatedSize() == 0;
  }

  boolean containsRows(Set<ReadKey> keys) {
    return keyHashes.getIfPresent(keys.hashCode()) != null;
  }

  boolean containsRow(LockKey rowKey) {
    return !isEmpty() && containsRows(Set.of(ReadKey.ofLock(rowKey)));
  }

  void addRow(LockKey rowKey) {
    addRows(Set.of(ReadKey.ofLock(rowKey)));
  }

  void addRows(Set<ReadKey> keys) {
    if (!keys.isEmpty()) {
      keyHashes.put(keys.hashCode(), true);
    }
  }
}
