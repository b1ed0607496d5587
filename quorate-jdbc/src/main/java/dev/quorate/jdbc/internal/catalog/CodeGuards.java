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
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which statements run no stored code. A guard verifies that itself, so it can outlive a
 * {@link Schema}. Thread-safe.
 */
public final class CodeGuards {
  private static final int MAX_LOOKUP_COUNT = 4_096;

  private record Key(String namespace, StatementNames names, boolean isGlobal) {}

  private final Dialect dialect;
  private final @Nullable StoredCode storedCode;
  private final Cache<String, Optional<StatementNames>> namesBySql = StatementCaches.createCache();
  private final Cache<Key, Optional<CodeGuard>> lookups =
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
    Optional<CodeGuard> guard = lookups.getIfPresent(key);
    if (guard == null) {
      guard =
          Optional.ofNullable(storedCode.findGuard(session.getConnection(), key.names, isGlobal));
      lookups.put(key, guard);
    }
    return guard.orElse(null);
  }

  /** Follows DDL that may have happened, which can make a guard possible or faster. */
  void renewGuards() {
    lookups.asMap().values().removeIf(guard -> guard.isEmpty() || guard.get().needsRenewal());
  }

  void invalidateGuards() {
    lookups.invalidateAll();
  }
}
