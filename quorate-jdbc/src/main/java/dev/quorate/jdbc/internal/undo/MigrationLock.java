package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Keeps all other writers off some tables, on the connection that runs a migration's statement. */
final class MigrationLock {
  private static final String SAVEPOINT = "SAVEPOINT quorate_migration";

  /** ER_DBACCESS_DENIED_ERROR. */
  private static final int ACCESS_DENIED = 1044;

  private final Connection connection;
  private final Dialect dialect;
  private final boolean isInTransaction;

  MigrationLock(Connection connection, Dialect dialect, boolean isInTransaction) {
    this.connection = connection;
    this.dialect = dialect;
    this.isInTransaction = isInTransaction;
  }

  void acquireLock(Set<TableName> tables) throws SQLException {
    List<String> names = tables.stream().map(dialect::quoteTable).sorted().toList();
    if (dialect.getConstraintControl() == ConstraintControl.MYSQL) {
      try {
        Queries.executeSql(connection, "LOCK TABLES " + String.join(" WRITE, ", names) + " WRITE");
      } catch (SQLException failure) {
        throw failure.getErrorCode() == ACCESS_DENIED
            ? SqlErrors.createRefusal("this DDL on " + tables + " without GRANT LOCK TABLES")
            : failure;
      }
      return;
    }
    Queries.executeSql(connection, isInTransaction ? SAVEPOINT : "BEGIN");
    try {
      Queries.executeSql(
          connection,
          dialect.getConstraintControl() == ConstraintControl.SQLITE
              ? MigrationGuard.SQLITE_LOCK_SQL
              : "LOCK TABLE " + String.join(", ", names) + " IN EXCLUSIVE MODE");
    } catch (SQLException failure) {
      releaseAfterFailure(failure);
      throw failure;
    }
  }

  /** With {@code keepsChanges}, an open transaction keeps the lock too. */
  void releaseLock(boolean keepsChanges) throws SQLException {
    if (dialect.getConstraintControl() == ConstraintControl.MYSQL) {
      Queries.executeSql(connection, "UNLOCK TABLES");
    } else if (!isInTransaction) {
      Queries.executeSql(connection, keepsChanges ? "COMMIT" : "ROLLBACK");
    } else {
      if (!keepsChanges) {
        Queries.executeSql(connection, "ROLLBACK TO " + SAVEPOINT);
      }
      Queries.executeSql(connection, "RELEASE " + SAVEPOINT);
    }
  }

  /** Leaves an open transaction as {@code failure} has left it. */
  void releaseAfterFailure(Exception failure) {
    try {
      if (!isInTransaction || dialect.getConstraintControl() == ConstraintControl.MYSQL) {
        releaseLock(/* keepsChanges= */ false);
      }
    } catch (SQLException releaseFailure) {
      failure.addSuppressed(releaseFailure);
    }
  }
}
