package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;

/** Keeps branches from committing, by {@link MigrationKeys} or by SQLite's write lock. */
final class MigrationLock {
  private static final String SAVEPOINT = "SAVEPOINT quorate_migration";

  /** ER_DBACCESS_DENIED_ERROR. */
  private static final int ACCESS_DENIED = 1044;

  /** What owns the lock. On MariaDB and MySQL that must be the session. */
  enum Scope {
    OPEN_TRANSACTION,
    NEW_TRANSACTION,
    /** A PostgreSQL transaction that is idle while another connection runs the statement. */
    IDLE_TRANSACTION,
    SESSION
  }

  private final Connection connection;
  private final Dialect dialect;
  private final MigrationKeys keys;
  private final Scope scope;

  MigrationLock(Connection connection, Dialect dialect, MigrationKeys keys, Scope scope) {
    this.connection = connection;
    this.dialect = dialect;
    this.keys = keys;
    this.scope = scope;
  }

  /**
   * Returns false if a branch or another migration is in the way for a second. The caller must then
   * call {@link #abandonLock}.
   */
  boolean tryAcquireLock() throws SQLException {
    if (scope == Scope.IDLE_TRANSACTION) {
      // CREATE INDEX CONCURRENTLY would wait for a snapshot of this transaction.
      Queries.executeSql(connection, "BEGIN ISOLATION LEVEL READ COMMITTED");
    } else if (scope != Scope.SESSION) {
      Queries.executeSql(connection, scope == Scope.OPEN_TRANSACTION ? SAVEPOINT : "BEGIN");
    }
    if (dialect.getSingleWriter().isPresent()) {
      Queries.executeSql(connection, MigrationGuard.SQLITE_LOCK_SQL);
      return true;
    }
    try {
      if (dialect.getConstraintControl() == ConstraintControl.MYSQL) {
        return tryAcquireMysqlLock();
      }
      String function = scope == Scope.SESSION ? "pg_advisory_lock" : "pg_advisory_xact_lock";
      Queries.queryString(
          connection,
          "SELECT set_config('lock_timeout', '1s', true), %s, set_config('lock_timeout', ?, true)"
              .formatted(keys.formatKeys(function + "(%s)", ", ")),
          Queries.queryString(connection, "SHOW lock_timeout"));
      if (scope == Scope.IDLE_TRANSACTION) {
        // It also replaces the portal of the query, which holds a snapshot.
        Queries.executeSql(connection, "SET LOCAL idle_in_transaction_session_timeout = 0");
      }
      return true;
    } catch (SQLException failure) {
      if (dialect.classifyFailure(failure) == FailureKind.LOCK_TIMEOUT) {
        return false;
      }
      throw failure.getErrorCode() == ACCESS_DENIED
          ? SqlErrors.createRefusal("this DDL or migration without GRANT LOCK TABLES")
          : failure;
    }
  }

  /** Precedes the guarded statement. An open transaction then keeps the lock until its end. */
  void keepLock() throws SQLException {
    if (scope == Scope.OPEN_TRANSACTION) {
      Queries.executeSql(connection, "RELEASE " + SAVEPOINT);
    }
  }

  /** Replaces {@link #keepLock}. */
  void abandonLock() throws SQLException {
    if (scope == Scope.OPEN_TRANSACTION) {
      Queries.executeSql(connection, "ROLLBACK TO " + SAVEPOINT);
      Queries.executeSql(connection, "RELEASE " + SAVEPOINT);
    }
    releaseLock(/* keepsChanges= */ false);
  }

  /** Leaves an open transaction as it is. */
  void releaseLock(boolean keepsChanges) throws SQLException {
    if (scope == Scope.NEW_TRANSACTION || scope == Scope.IDLE_TRANSACTION) {
      Queries.executeSql(connection, keepsChanges ? "COMMIT" : "ROLLBACK");
    } else if (scope == Scope.SESSION) {
      Queries.executeSql(
          connection,
          dialect.getConstraintControl() == ConstraintControl.MYSQL
              ? "DO " + keys.formatKeys("RELEASE_LOCK('quorate_%s')", ", ")
              : "SELECT " + keys.formatKeys("pg_advisory_unlock(%s)", ", "));
    }
  }

  void releaseAfterFailure(Throwable failure) {
    try {
      releaseLock(/* keepsChanges= */ false);
    } catch (SQLException releaseFailure) {
      failure.addSuppressed(releaseFailure);
    }
  }

  /** LOCK TABLES waits for the branches that have found the keys free. */
  private boolean tryAcquireMysqlLock() throws SQLException {
    if (!MigrationKeys.queryCondition(
        connection, keys.formatKeys("GET_LOCK('quorate_%s', 1)", " AND "))) {
      return false;
    }
    String timeoutS = Queries.queryString(connection, "SELECT @@lock_wait_timeout");
    Queries.executeSql(connection, "SET lock_wait_timeout = 1");
    try {
      for (String tableSql : keys.listCheckpointTables()) {
        lockCheckpointTable(tableSql);
        Queries.executeSql(connection, "UNLOCK TABLES");
      }
    } catch (SQLException failure) {
      // Without the table, no branch passes its check of the keys.
      if (!"42S02".equals(failure.getSQLState())) {
        throw failure;
      }
    } finally {
      Queries.executeSql(connection, "SET lock_wait_timeout = " + timeoutS);
    }
    return true;
  }

  /**
   * A READ lock does not wait for readers such as a backup, but overlapping branches of other
   * tables can starve it. A WRITE lock has priority over them.
   */
  private void lockCheckpointTable(String tableSql) throws SQLException {
    String sql = "LOCK TABLES " + tableSql;
    try {
      Queries.executeSql(connection, sql + " READ");
    } catch (SQLException failure) {
      if (dialect.classifyFailure(failure) != FailureKind.LOCK_TIMEOUT) {
        throw failure;
      }
      Queries.executeSql(connection, sql + " WRITE");
    }
  }
}
