package dev.quorate.jdbc.internal.dialect.mysql;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.StatementPreparer;
import dev.quorate.jdbc.internal.product.Drivers;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Uses the method of Connector/J that prepares one statement on a MySQL server. */
record ConnectorJPreparer(Connection driverConnection, Method prepareMethod, int maxStatementCount)
    implements StatementPreparer {
  private static final String DRIVER_CLASS_NAME = "com.mysql.cj.jdbc.ConnectionImpl";

  /** Any other handle may observe or rewrite statements, and so must see each one. */
  private static final Set<String> HANDLE_CLASS_NAMES =
      Set.of(DRIVER_CLASS_NAME, "com.zaxxer.hikari.pool.HikariProxyConnection");

  private static final int MAX_STATEMENT_COUNT = 32;

  /** ER_UNSUPPORTED_PS and ER_MAX_PREPARED_STMT_COUNT_REACHED. */
  private static final Set<Integer> REFUSAL_ERRORS = Set.of(1295, 1461);

  /** ER_UNKNOWN_STMT_HANDLER and ER_NEED_REPREPARE. */
  private static final Set<Integer> LOST_STATEMENT_ERRORS = Set.of(1243, 1615);

  /** Returns null unless the statements of the pool's {@code handle} may be prepared that way. */
  static @Nullable StatementPreparer createPreparer(ServerSettings settings, Connection handle)
      throws SQLException {
    Connection driverConnection = handle.unwrap(Connection.class);
    // Even all connections that the server accepts leave half of its limit to others.
    long maxCount = Math.min(MAX_STATEMENT_COUNT, settings.preparedStatementsPerConnection() / 2);
    if (settings.isMariadb()
        || !settings.keepsServerSession()
        || maxCount == 0
        || !HANDLE_CLASS_NAMES.contains(handle.getClass().getName())
        || !driverConnection.getClass().getName().equals(DRIVER_CLASS_NAME)
        || Drivers.disablesServerPreparation(handle)) {
      return null;
    }
    try {
      Method method = driverConnection.getClass().getMethod("serverPrepareStatement", String.class);
      return new ConnectorJPreparer(driverConnection, method, (int) maxCount);
    } catch (NoSuchMethodException unknownVersion) {
      return null;
    }
  }

  @Override
  public int getMaxStatementCount() {
    return maxStatementCount;
  }

  @Override
  public @Nullable String getCatalog() throws SQLException {
    String catalog = driverConnection.getCatalog();
    return catalog != null ? catalog : driverConnection.getSchema(); // For databaseTerm=SCHEMA.
  }

  @Override
  public @Nullable PreparedStatement tryPrepare(String sql) throws SQLException {
    try {
      var statement = (PreparedStatement) prepareMethod.invoke(driverConnection, sql);
      requireNonNull(statement).setFetchSize(0); // A default size would open a cursor.
      return statement;
    } catch (InvocationTargetException wrapper) {
      if (!(wrapper.getCause() instanceof SQLException failure)) {
        throw new SQLException("Connector/J failed to prepare a statement", wrapper.getCause());
      } else if (!REFUSAL_ERRORS.contains(failure.getErrorCode())) {
        throw failure;
      }
      return null;
    } catch (IllegalAccessException unknownVersion) {
      return null;
    }
  }

  @Override
  public boolean isStatementLost(SQLException failure) {
    return LOST_STATEMENT_ERRORS.contains(failure.getErrorCode());
  }
}
