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
      LocalTransaction transaction, @Nullable Statement statement, Execution execution)
      throws SQLException;

  void commitTransaction(LocalTransaction transaction) throws SQLException;

  void rollBackTransaction(LocalTransaction transaction) throws SQLException;

  /** Precedes a rollback to one of the application's savepoints. */
  default void checkSavepointRollback(LocalTransaction transaction) throws SQLException {}
}
