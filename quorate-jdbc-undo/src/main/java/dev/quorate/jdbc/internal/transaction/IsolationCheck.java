package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Session;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Asks the server once for the isolation level of each physical connection, because its default can
 * change and a driver can report a cached level. It asks again after a borrower may have changed
 * the level. Thread-safe.
 */
final class IsolationCheck {
  private static final String POSTGRESQL_SQL =
      "SELECT 'level', pg_catalog.current_setting('default_transaction_isolation')";

  /** The variable's name depends on the product and its version. */
  private static final String MYSQL_SQL =
      "SHOW SESSION VARIABLES WHERE Variable_name IN ('transaction_isolation', 'tx_isolation')";

  private static final Map<String, Integer> LEVELS_BY_NAME =
      Map.of(
          "read uncommitted", Connection.TRANSACTION_READ_UNCOMMITTED,
          "read committed", Connection.TRANSACTION_READ_COMMITTED,
          "repeatable read", Connection.TRANSACTION_REPEATABLE_READ,
          "serializable", Connection.TRANSACTION_SERIALIZABLE);

  private static final List<Class<?>> DRIVER_TYPES =
      loadTypes(
          "org.postgresql.PGConnection",
          "com.mysql.cj.jdbc.JdbcConnection",
          "org.mariadb.jdbc.Connection");

  private final Cache<Object, Boolean> checkedConnections =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  /** Follows the borrow of {@code session} from the pool of {@code participant}. */
  void checkSession(Participant participant, Session session) throws SQLException {
    if (session.getDialect().getSingleWriter().isPresent()) {
      return;
    }
    Object driverConnection = findDriverConnection(session.getConnectionForSettings());
    if (checkedConnections.policy().getIfPresentQuietly(driverConnection) != null) {
      return;
    }
    session.getDiagnostics().recordInternalQuery();
    List<String> names =
        Queries.queryRows(
            session.getConnection(),
            session.getDialect().locksBeyondSnapshot() ? MYSQL_SQL : POSTGRESQL_SQL,
            row -> String.valueOf(row.getString(2)).toLowerCase(Locale.ROOT).replace('-', ' '));
    int expectedLevel = participant.poolDefaults().isolationLevel();
    if (names.contains("read uncommitted")
        && expectedLevel != Connection.TRANSACTION_READ_UNCOMMITTED
        && session.getDialect().canReadUncommitted()) {
      restorePoolLevel(participant, session); // Treating this level as unknown does not suffice.
    } else if (names.stream()
        .anyMatch(name -> LEVELS_BY_NAME.getOrDefault(name, -1) != expectedLevel)) {
      participant.hasSqlSetIsolation().set(true);
    }
    checkedConnections.put(driverConnection, true);
  }

  /** Precedes the return of {@code session}, and makes its next borrower check it again. */
  void invalidateSession(Session session) {
    try {
      checkedConnections.invalidate(findDriverConnection(session.getConnectionForSettings()));
    } catch (SQLException closed) {
      checkedConnections.invalidateAll(); // The pool's handle no longer identifies the connection.
    }
  }

  /** Ends READ UNCOMMITTED on {@code session}, which must have no open transaction. */
  static void restorePoolLevel(Participant participant, Session session) throws SQLException {
    // The first call keeps a driver that caches the level from skipping the second.
    session.getConnection().setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
    session.getConnection().setTransactionIsolation(participant.poolDefaults().isolationLevel());
  }

  /** Some pools unwrap {@code Connection} to a handle that differs for each borrow. */
  private static Object findDriverConnection(Connection handle) throws SQLException {
    for (Class<?> type : DRIVER_TYPES) {
      if (handle.isWrapperFor(type)) {
        return handle.unwrap(type);
      }
    }
    return handle.unwrap(Connection.class);
  }

  private static List<Class<?>> loadTypes(String... names) {
    List<Class<?>> types = new ArrayList<>();
    for (String name : names) {
      try {
        types.add(Class.forName(name, false, IsolationCheck.class.getClassLoader()));
      } catch (ClassNotFoundException ignored) {
        // The application does not use that driver.
      }
    }
    return List.copyOf(types);
  }
}
