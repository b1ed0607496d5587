package dev.quorate.jdbc.internal.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.PlanMarker;
import dev.quorate.jdbc.internal.dialect.StatementNames;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.NameScanner;
import dev.quorate.jdbc.internal.sql.SqlCache;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which statements run no stored code. A guard verifies that itself, so it can outlive a
 * {@link Schema}. Thread-safe.
 */
public final class CodeGuards {
  private static final int MAX_LOOKUP_COUNT = 4_096;

  private record Key(String namespace, StatementNames names, boolean isGlobal) {}

  /** The result of a lookup, which is current while {@link #revision} is unchanged. */
  private record Lookup(
      String namespace, boolean isGlobal, long revision, @Nullable CodeGuard guard) {}

  /** A statement's last lookup spares the next execution the hashing of all its names. */
  private static final class Statement {
    /** Null if it cannot have a guard. */
    final @Nullable StatementNames names;

    volatile @Nullable Lookup lastLookup;

    Statement(@Nullable StatementNames names) {
      this.names = names;
    }
  }

  private static final Statement UNGUARDED_STATEMENT = new Statement(null);

  private final Dialect dialect;
  private final @Nullable StoredCode storedCode;
  private final SqlCache<Statement> statementsBySql = new SqlCache<>();

  /** Increases after each removal from {@link #lookups}. */
  private final AtomicLong revision = new AtomicLong();

  private final Cache<Key, Optional<CodeGuard>> lookups =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_LOOKUP_COUNT).build();
  private final Cache<String, Optional<PlanMarker>> markers =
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
    Statement statement = getStatement(sql);
    StatementNames names = statement.names;
    if (storedCode == null || names == null) {
      return null;
    }
    long startRevision = revision.get();
    Lookup last = statement.lastLookup;
    if (last != null
        && last.revision == startRevision
        && last.isGlobal == isGlobal
        && last.namespace.equals(namespace)) {
      return last.guard;
    }
    Key key = new Key(namespace, names, isGlobal);
    Optional<CodeGuard> guard = lookups.getIfPresent(key);
    if (guard == null) {
      guard = Optional.ofNullable(storedCode.findGuard(session.getConnection(), names, isGlobal));
      lookups.put(key, guard);
    }
    statement.lastLookup = new Lookup(namespace, isGlobal, startRevision, guard.orElse(null));
    return guard.orElse(null);
  }

  /**
   * Returns null if {@code sql} cannot be marked. The caller must verify the stored code after a
   * marked run, or else call {@link #discardMarker}.
   */
  public @Nullable PlanMarker findMarker(Session session, String namespace, String sql)
      throws SQLException {
    if (storedCode == null || getStatement(sql).names == null) {
      return null;
    }
    Optional<PlanMarker> marker = markers.getIfPresent(namespace);
    if (marker == null) {
      marker = Optional.ofNullable(storedCode.createPlanMarker(session.getConnection()));
      markers.put(namespace, marker);
    }
    return marker.orElse(null);
  }

  /** Returns whether each cached plan with {@code marker} has passed its verification. */
  public boolean isCurrent(String namespace, PlanMarker marker) {
    return Optional.of(marker).equals(markers.getIfPresent(namespace));
  }

  /** Makes the server plan the marked queries again. */
  public void discardMarker(String namespace) {
    markers.invalidate(namespace);
  }

  private Statement getStatement(String sql) throws SQLException {
    if (storedCode == null) {
      return UNGUARDED_STATEMENT;
    }
    Statement statement = statementsBySql.findValue(sql);
    if (statement == null) {
      StatementNames names = NameScanner.findNames(sql, dialect.getSyntax());
      statement =
          names != null && storedCode.canGuard(sql, names)
              ? new Statement(names)
              : UNGUARDED_STATEMENT;
      statementsBySql.putValue(sql, statement);
    }
    return statement;
  }

  /** Follows DDL that may have happened, which can make a guard possible or faster. */
  void renewGuards() {
    lookups.asMap().values().removeIf(guard -> guard.isEmpty() || guard.get().needsRenewal());
    revision.incrementAndGet();
  }

  void invalidateGuards() {
    lookups.invalidateAll();
    revision.incrementAndGet();
    markers.invalidateAll();
  }
}
