package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Caches {@link PreparedDialect#loadRoutineDefinition} for 10 s. Thread-safe. */
final class RoutineDefinitions {
  private static final long CACHE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_CACHE_SIZE = 1_000;

  private record CacheEntry(RoutineCall.Definition definition, long loadNanos) {}

  private final Map<List<String>, CacheEntry> entriesByName = new ConcurrentHashMap<>();

  /** {@code settings} select the schema of a {@code call} that names none. */
  RoutineCall.Definition getDefinition(
      PreparedDialect dialect,
      Connection connection,
      RoutineCall call,
      Map<String, DriverCall> settings)
      throws SQLException {
    List<String> key =
        List.of(BoundStatement.formatNamespace(settings), call.schema(), call.name());
    long nowNanos = System.nanoTime();
    CacheEntry entry = entriesByName.get(key);
    if (entry == null || nowNanos - entry.loadNanos() > CACHE_TIMEOUT_NANOS) {
      entry = new CacheEntry(dialect.loadRoutineDefinition(connection, call), nowNanos);
      if (entriesByName.size() >= MAX_CACHE_SIZE) {
        entriesByName.clear();
      }
      entriesByName.put(key, entry);
    }
    return entry.definition();
  }
}
