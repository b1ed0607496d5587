package dev.quorate.spring.internal.jdbc;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.Invocation;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the database of an unwrapped replica connection refuse writes in a global transaction. A
 * statement's text does not show the writes of the routines that it calls.
 */
final class ReplicaSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSession.class);

  private static final String ACTIVE_TRANSACTION_STATE = "25001";

  private static final Set<String> MYSQL_PRODUCTS = Set.of("MariaDB", "MySQL");
  private static final String READ_ONLY_SESSION_QUERY =
      "SHOW SESSION VARIABLES WHERE Variable_name IN ('transaction_read_only', 'tx_read_only') AND Value = 'ON'";

  private final Connection connection;
  private boolean hasChangedAccessMode;
  private boolean isSessionReadOnly;
  private @Nullable Statement latestStatement;

  ReplicaSession(Connection connection) {
    this.connection = connection;
  }

  /**
   * Precedes a statement in a global transaction. Returns false if it could still write, because
   * MariaDB and MySQL cannot change the access mode of an active local transaction.
   */
  boolean tryPreventWrites() throws SQLException {
    if (isSessionReadOnly || !MYSQL_PRODUCTS.contains(getProductName())) {
      return true;
    }
    try (Statement control = createControlStatement()) {
      try (ResultSet settings = control.executeQuery(READ_ONLY_SESSION_QUERY)) {
        isSessionReadOnly = settings.next();
      }
      if (!isSessionReadOnly
          && tryExecute(control, "SET TRANSACTION READ ONLY", ACTIVE_TRANSACTION_STATE)) {
        control.execute("SET SESSION TRANSACTION READ ONLY");
        hasChangedAccessMode = true;
        isSessionReadOnly = true;
      }
    }
    return isSessionReadOnly;
  }

  /** Connector/J reports the session's access mode, which this class may have changed. */
  boolean isPoolReadOnly() throws SQLException {
    return !hasChangedAccessMode && connection.isReadOnly();
  }

  /** Returns whether {@code sql} could write on PostgreSQL despite {@link #runStatement}. */
  boolean canWrite(String sql) throws SQLException {
    return isPostgresql() && new PostgresqlReplica(getControlConnection()).canWrite(sql);
  }

  @Nullable Object runStatement(Statement statement, String sql, Invocation execution)
      throws Throwable {
    if (TransactionContext.getCurrent() == null) {
      restoreAccessMode();
    } else if (isPostgresql()) {
      return new PostgresqlReplica(getControlConnection()).runStatement(sql, execution);
    }
    latestStatement = statement;
    return execution.proceed();
  }

  /** Precedes the return of the connection to its pool. */
  void resetSession() {
    try {
      if (hasChangedAccessMode && latestStatement != null) {
        latestStatement.close(); // A streaming result blocks every other command.
      }
      restoreAccessMode();
    } catch (SQLException failure) {
      LOGGER.debug("The session of a replica connection stays read-only", failure);
    }
  }

  private void restoreAccessMode() throws SQLException {
    if (hasChangedAccessMode) {
      try (Statement control = createControlStatement()) {
        control.execute("SET SESSION TRANSACTION READ WRITE");
      }
      hasChangedAccessMode = false;
      isSessionReadOnly = false;
    }
  }

  /** The connection of the metadata is below any other guard, which would refuse these commands. */
  private Connection getControlConnection() throws SQLException {
    return connection.getMetaData().getConnection();
  }

  private Statement createControlStatement() throws SQLException {
    return getControlConnection().createStatement();
  }

  private boolean isPostgresql() throws SQLException {
    return getProductName().equals("PostgreSQL");
  }

  private String getProductName() throws SQLException {
    return connection.getMetaData().getDatabaseProductName();
  }

  /** Returns false if {@code sql} fails with {@code expectedState}. */
  static boolean tryExecute(Statement control, String sql, String expectedState)
      throws SQLException {
    try {
      control.execute(sql);
      return true;
    } catch (SQLException failure) {
      if (expectedState.equals(failure.getSQLState())) {
        return false;
      }
      throw failure;
    }
  }
}
