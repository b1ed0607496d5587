package dev.quorate.spring.internal.jdbc;

import dev.quorate.spring.internal.context.Invocation;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanWrapper;
import org.springframework.beans.BeanWrapperImpl;

/**
 * Runs the statements of an unwrapped PostgreSQL connection in read-only transactions. A setting of
 * the session would reach other clients behind PgBouncer.
 */
final class PostgresqlReplica {
  private static final String FAILED_TRANSACTION_STATE = "25P02";
  private static final String AUTOSAVE_PROPERTY = "autosave";

  private final Connection connection;

  PostgresqlReplica(Connection connection) {
    this.connection = connection;
  }

  /** Returns whether {@code sql} could write despite {@link #runStatement}. */
  boolean canWrite(String sql) throws SQLException {
    return (ReplicaStatements.isScriptWithTransactionControl(sql)
            || (connection.getAutoCommit() && findDriverProperties() == null))
        && !isStandby();
  }

  @Nullable Object runStatement(String sql, Invocation execution) throws Throwable {
    BeanWrapper driver = connection.getAutoCommit() ? findDriverProperties() : null;
    if (driver == null || !hasValue(driver, "transactionState", "IDLE")) {
      try (Statement control = connection.createStatement()) {
        ReplicaSession.tryExecute(control, "SET TRANSACTION READ ONLY", FAILED_TRANSACTION_STATE);
      }
      return execution.proceed();
    }
    return ReplicaStatements.isTransactionControl(sql)
            || ReplicaStatements.isDiscard(sql)
            || isStandby()
        ? execution.proceed()
        : runInOwnTransaction(() -> runWithAutosave(driver, execution));
  }

  private @Nullable Object runInOwnTransaction(Invocation execution) throws Throwable {
    try (Statement control = connection.createStatement()) {
      control.execute("BEGIN READ ONLY");
      // COMMIT rolls a failed transaction back.
      try (AutoCloseable unused = () -> control.execute("COMMIT")) {
        return execution.proceed();
      }
    }
  }

  /** In a transaction, the driver prepares a statement again after DDL only with autosave. */
  private static @Nullable Object runWithAutosave(BeanWrapper driver, Invocation execution)
      throws Throwable {
    if (!hasValue(driver, AUTOSAVE_PROPERTY, "NEVER")) {
      return execution.proceed();
    }
    driver.setPropertyValue(AUTOSAVE_PROPERTY, "CONSERVATIVE");
    try {
      return execution.proceed();
    } finally {
      driver.setPropertyValue(AUTOSAVE_PROPERTY, "NEVER");
    }
  }

  private boolean isStandby() throws SQLException {
    try (Statement control = connection.createStatement();
        ResultSet rows = control.executeQuery("SELECT pg_catalog.pg_is_in_recovery()")) {
      return rows.next() && rows.getBoolean(1);
    }
  }

  /** Returns null unless the driver is pgJDBC. */
  private @Nullable BeanWrapper findDriverProperties() throws SQLException {
    try {
      ClassLoader loader = connection.unwrap(Connection.class).getClass().getClassLoader();
      Class<?> type = Class.forName("org.postgresql.jdbc.PgConnection", false, loader);
      return connection.isWrapperFor(type) ? new BeanWrapperImpl(connection.unwrap(type)) : null;
    } catch (ClassNotFoundException unknownDriver) {
      return null;
    }
  }

  private static boolean hasValue(BeanWrapper driver, String property, String expectedValue) {
    return String.valueOf(driver.getPropertyValue(property)).equals(expectedValue);
  }
}
