package dev.quorate.spring.internal.jdbc;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.Invocation;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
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
  private static final String FAILED_TRANSACTION_STATE = "25P02";

  /** PostgreSQL's driver prepares a statement again after these, but only outside a transaction. */
  private static final Set<String> STALE_PLAN_STATES = Set.of("0A000", "26000");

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

  @Nullable Object runStatement(Statement statement, Invocation execution) throws Throwable {
    if (TransactionContext.getCurrent() == null) {
      restoreAccessMode();
    } else if (getProductName().equals("PostgreSQL")) {
      try {
        return runInReadOnlyTransaction(statement, execution);
      } catch (SQLException failure) {
        if (failure instanceof BatchUpdateException
            || !STALE_PLAN_STATES.contains(String.valueOf(failure.getSQLState()))
            || !connection.getAutoCommit()) {
          throw failure;
        }
        return runInReadOnlyTransaction(statement, execution);
      }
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

  /** A setting of the session would reach other clients behind PgBouncer. */
  private @Nullable Object runInReadOnlyTransaction(Statement statement, Invocation execution)
      throws Throwable {
    boolean isAutoCommit = connection.getAutoCommit();
    try (Statement control = createControlStatement()) {
      String sql = isAutoCommit ? "BEGIN READ ONLY" : "SET TRANSACTION READ ONLY";
      if (!tryExecute(control, sql, FAILED_TRANSACTION_STATE)
          || !isAutoCommit
          || hasActiveTransactionWarning(control)) {
        return execution.proceed();
      }
      Object result;
      try {
        result = execution.proceed();
      } catch (Throwable failure) {
        try {
          control.execute("ROLLBACK");
        } catch (SQLException rollbackFailure) {
          failure.addSuppressed(rollbackFailure);
        }
        throw failure;
      }
      // With this warning, the statement was BEGIN, and its caller ends the transaction.
      if (statement.isClosed() || !hasActiveTransactionWarning(statement)) {
        control.execute("COMMIT");
      }
      return result;
    }
  }

  /** The connection of the metadata is below any other guard, which would refuse these commands. */
  private Statement createControlStatement() throws SQLException {
    return connection.getMetaData().getConnection().createStatement();
  }

  private String getProductName() throws SQLException {
    return connection.getMetaData().getDatabaseProductName();
  }

  private static boolean hasActiveTransactionWarning(Statement statement) throws SQLException {
    SQLWarning warning = statement.getWarnings();
    while (warning != null && !ACTIVE_TRANSACTION_STATE.equals(warning.getSQLState())) {
      warning = warning.getNextWarning();
    }
    return warning != null;
  }

  /** Returns false if {@code sql} fails with {@code expectedState}. */
  private static boolean tryExecute(Statement control, String sql, String expectedState)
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
