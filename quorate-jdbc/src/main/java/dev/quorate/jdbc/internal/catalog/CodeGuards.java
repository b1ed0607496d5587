package dev.quorate.jdbc.internal.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.StatementNames;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.NameScanner;
import dev.quorate.jdbc.internal.sql.StatementCaches;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which statements run no stored code. A guard verifies that itself, so it needs no
 * expiry. Thread-safe.
 */
public final class CodeGuards {
  private static final int MAX_LOOKUP_COUNT = 4_096;

  /** After it, a statement that had stored code is looked up again. */
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private record Key(String namespace, StatementNames names, boolean isGlobal) {}

  private record Lookup(@Nullable CodeGuard guard, long timeNanos) {}

  private final Dialect dialect;
  private final @Nullable StoredCode storedCode;
  private final Cache<String, Optional<StatementNames>> namesBySql = StatementCaches.createCache();
  private final Cache<Key, Lookup> lookups =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_LOOKUP_COUNT).build();

  CodeGuards(Dialect dialect) {
    this.dialect = dialect;
    StoredCode code = dialect.getStoredCode();
    storedCode = code == null || code.locksAllNames() ? null : code;
  }

  /**
   * Returns null if {@code sql} needs another check. The transaction of {@code session}, if any,
   * must be under READ COMMITTED, and must be replayable after a failure of the guard.
   */
  public @Nullable CodeGuard findGuard(
      Session session, String namespace, String sql, boolean isGlobal) throws SQLException {
    if (storedCode == null) {
      return null;
    }
    Optional<StatementNames> names = namesBySql.getIfPresent(sql);
    if (names == null) {
      names =
          Optional.ofNullable(NameScanner.findNames(sql, dialect.getSyntax()))
              .filter(found -> storedCode.canGuard(sql, found));
      namesBySql.put(sql, names);
    }
    if (names.isEmpty()) {
      return null;
    }
    Key key = new Key(namespace, names.get(), isGlobal);
    Lookup lookup = lookups.getIfPresent(key);
    if (lookup == null
        || (lookup.guard == null && System.nanoTime() - lookup.timeNanos > RETRY_INTERVAL_NANOS)) {
      lookup =
          new Lookup(
              storedCode.findGuard(session.getConnection(), key.names, isGlobal),
              System.nanoTime());
      lookups.put(key, lookup);
    }
    return lookup.guard;
  }

  void invalidateGuards() {
    lookups.invalidateAll();
  }
}
