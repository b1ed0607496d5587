package dev.quorate.jdbc.internal.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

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

  /** In order of return. A statement in use is absent, so two executions never share one. */
  private final Map<String, PreparedStatement> idleStatements = new LinkedHashMap<>();

  private StatementCache(Connection driverConnection) {
    this.driverConnection = driverConnection;
  }

  static StatementCache forConnection(Connection driverConnection) {
    return CACHES.get(driverConnection, StatementCache::new);
  }

  PreparedStatement takeStatement(String sql) throws SQLException {
    PreparedStatement statement = idleStatements.remove(sql);
    return statement != null ? statement : driverConnection.prepareStatement(sql);
  }

  void returnStatement(String sql, PreparedStatement statement) throws SQLException {
    if (sql.length() > MAX_SQL_LENGTH || idleStatements.putIfAbsent(sql, statement) != null) {
      statement.close();
      return;
    }
    statement.clearParameters();
    if (idleStatements.size() > MAX_STATEMENT_COUNT) {
      Iterator<PreparedStatement> oldest = idleStatements.values().iterator();
      PreparedStatement evicted = oldest.next();
      oldest.remove();
      evicted.close();
    }
  }
}
