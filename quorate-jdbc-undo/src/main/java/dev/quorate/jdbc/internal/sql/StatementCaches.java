package dev.quorate.jdbc.internal.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;

/** Creates caches whose keys are statements, and whose size their length bounds. */
public final class StatementCaches {
  private static final long MAX_CACHED_CHARACTER_COUNT = 1_000_000;
  private static final int ENTRY_OVERHEAD_CHARACTER_COUNT = 200;

  private StatementCaches() {}

  public static <T> Cache<String, T> createCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
        .<String, T>weigher((sql, entry) -> sql.length() + ENTRY_OVERHEAD_CHARACTER_COUNT)
        .build();
  }
}
