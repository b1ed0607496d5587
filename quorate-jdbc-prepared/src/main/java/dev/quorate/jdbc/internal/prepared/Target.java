package dev.quorate.jdbc.internal.prepared;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A pooled connection on which local transactions run: a branch's, or one outside any. */
interface Target {
  /** The driver's part of a statement. */
  @FunctionalInterface
  interface Execution {
    @Nullable Object runStatement() throws SQLException;

    /**
     * Runs as in pgJDBC's autocommit mode, which ignores the fetch size. With a cursor, the server
     * would run {@code statement} only for the rows that are read.
     */
    default @Nullable Object runWithoutCursor(@Nullable Statement statement) throws SQLException {
      int fetchSize = statement == null ? 0 : statement.getFetchSize();
      if (statement == null || fetchSize == 0) {
        return runStatement();
      }
      statement.setFetchSize(0);
      try {
        return runStatement();
      } finally {
        if (!statement.isClosed()) {
          statement.setFetchSize(fetchSize);
        }
      }
    }
  }

  /**
   * Runs a call that executes no statement of the application.
   *
   * @param settings the caller's schema, catalog and other settings of the session, by setter name
   */
  @Nullable Object callConnection(DriverCall call, Map<String, DriverCall> settings)
      throws SQLException;

  /** Runs a statement in {@code transaction}, which begins with its first one. */
  @Nullable Object executeStatement(
      LocalTransaction transaction,
      StatementEffects effects,
      @Nullable Statement statement,
      Execution execution)
      throws SQLException;

  void commitTransaction(LocalTransaction transaction) throws SQLException;

  void rollBackTransaction(LocalTransaction transaction) throws SQLException;

  /** Precedes a rollback to {@code savepoint}, which is the driver's object or a name. */
  default void checkSavepointRollback(@Nullable LocalTransaction transaction, Object savepoint)
      throws SQLException {}

  /** Returns how many rows the check for lost updates has recorded. */
  default long getReadRowCount() {
    return 0;
  }

  /** Follows a rollback to a savepoint that the application has set at {@code readRowCount}. */
  default void recordSavepointRollback(long readRowCount) {}

  /** Notes that the user of {@code connection} has received one of the driver's own objects. */
  default void recordExposure(LogicalConnection connection) {}

  /** Returns what to report for {@code failure} of a call that executes no statement. */
  default SQLException explainFailure(SQLException failure) {
    return failure;
  }

  /** Runs a call of one of its statements or results that executes no statement. */
  default @Nullable Object callDriver(DriverCall call, Object driverObject) throws SQLException {
    try {
      return call.invokeOn(driverObject);
    } catch (SQLException failure) {
      throw explainFailure(failure);
    }
  }

  /** Returns false once it takes no more statements. */
  boolean isOpen();
}
