package dev.quorate.jdbc.internal.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The idle prepared statements of one driver connection. They are prepared beneath the pool, which
 * would otherwise close them whenever the connection is returned.
 */
final class StatementCache {
  private static final int MAX_STATEMENT_COUNT = 256;
  private static final int MAX_SQL_LENGTH = 8_192;

  /** By driver connection, for as long as a data source knows it. Several may share one pool. */
  private static final Cache<Connection, StatementCache> CACHES =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().weakValues().build();

  private final Connection driverConnection;

  private final @Nullable SqliteDriverHooks driverHooks;

  /** A slot is empty during an execution, so two never share a statement. */
  private final Map<String, Slot> slots = new HashMap<>();

  /** Usually the slot of the next returned statement, which then needs no search. */
  private @Nullable Slot lastTakenSlot;

  private long returnCount;

  private static final class Slot {
    final String sql;
    @Nullable PreparedStatement statement;

    /** The cache's {@code returnCount} at the slot's last use. */
    long returnIndex;

    Slot(String sql) {
      this.sql = sql;
    }
  }

  private StatementCache(Connection driverConnection) {
    this.driverConnection = driverConnection;
    driverHooks = SqliteDriverHooks.findHooks(driverConnection);
  }

  static StatementCache forConnection(Connection driverConnection) {
    return CACHES.get(driverConnection, StatementCache::new);
  }

  @Nullable SqliteDriverHooks findDriverHooks() {
    return driverHooks;
  }

  PreparedStatement takeStatement(String sql) throws SQLException {
    Slot slot = slots.get(sql);
    PreparedStatement statement = slot == null ? null : slot.statement;
    if (slot == null || statement == null) {
      return driverConnection.prepareStatement(sql);
    }
    slot.statement = null;
    lastTakenSlot = slot;
    return statement;
  }

  /** The caller has cleared the parameters of {@code statement}. */
  void returnStatement(String sql, PreparedStatement statement) throws SQLException {
    Slot slot = lastTakenSlot;
    lastTakenSlot = null;
    if (slot == null || !slot.sql.equals(sql)) {
      slot = sql.length() > MAX_SQL_LENGTH ? null : slots.computeIfAbsent(sql, Slot::new);
    }
    if (slot == null || slot.statement != null) {
      statement.close();
      return;
    }
    slot.statement = statement;
    slot.returnIndex = ++returnCount;
    if (slots.size() > MAX_STATEMENT_COUNT) {
      evictOldestSlot();
    }
  }

  private void evictOldestSlot() throws SQLException {
    Slot oldest =
        Collections.min(slots.values(), Comparator.comparingLong(slot -> slot.returnIndex));
    slots.remove(oldest.sql);
    if (oldest.statement != null) {
      oldest.statement.close();
    }
  }
}
