package dev.quorate.jdbc.internal.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.LinkedHashMap;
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

  /** In order of use. A slot is empty during an execution, so two never share a statement. */
  private final Map<String, Slot> slots =
      new LinkedHashMap<>(MAX_STATEMENT_COUNT / 4, 0.75f, /* accessOrder= */ true);

  private static final class Slot {
    @Nullable PreparedStatement statement;
  }

  private StatementCache(Connection driverConnection) {
    this.driverConnection = driverConnection;
  }

  static StatementCache forConnection(Connection driverConnection) {
    return CACHES.get(driverConnection, StatementCache::new);
  }

  PreparedStatement takeStatement(String sql) throws SQLException {
    Slot slot = slots.get(sql);
    PreparedStatement statement = slot == null ? null : slot.statement;
    if (slot == null || statement == null) {
      return driverConnection.prepareStatement(sql);
    }
    slot.statement = null;
    return statement;
  }

  void returnStatement(String sql, PreparedStatement statement) throws SQLException {
    Slot slot =
        sql.length() > MAX_SQL_LENGTH ? null : slots.computeIfAbsent(sql, absent -> new Slot());
    if (slot == null || slot.statement != null) {
      statement.close();
      return;
    }
    slot.statement = statement;
    statement.clearParameters();
    if (slots.size() > MAX_STATEMENT_COUNT) {
      Iterator<Slot> oldest = slots.values().iterator();
      PreparedStatement evicted = oldest.next().statement;
      oldest.remove();
      if (evicted != null) {
        evicted.close();
      }
    }
  }
}
