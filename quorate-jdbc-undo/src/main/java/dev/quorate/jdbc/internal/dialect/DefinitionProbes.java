package dev.quorate.jdbc.internal.dialect;

import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Detects DDL on a database whose writes cannot return a {@linkplain
 * TableMetadata#validityCondition validity condition}. A probe is a statement that one connection
 * has prepared for one table. It fails after any DDL on that table, and sometimes without.
 */
public interface DefinitionProbes {
  /** The probes and {@linkplain DefinitionVersion#referenceCheck reference checks} to run. */
  record Checks(List<Integer> probeNumbers, List<String> referenceChecks) {
    public static final Checks NONE = new Checks(List.of(), List.of());

    public boolean isEmpty() {
      return probeNumbers.isEmpty() && referenceChecks.isEmpty();
    }
  }

  /** Creates or replaces the connection's probe with the number {@code probeNumber}. */
  void prepareProbe(Connection connection, int probeNumber, TableName table) throws SQLException;

  /**
   * Returns null unless the wrapper may keep statements prepared on the server session of the
   * pool's {@code handle}.
   */
  @Nullable StatementPreparer createPreparer(Connection handle) throws SQLException;

  /** Lets any statement {@code sql} run wherever the probe with {@code probeNumber} would. */
  void prepareStatement(Connection connection, int probeNumber, String sql) throws SQLException;

  /** Returns a statement that sets the session's idle timeout; null restores the pool's value. */
  String formatIdleTimeout(@Nullable Duration timeout);

  void runChecks(SqlExecutor executor, Checks checks) throws SQLException;

  /**
   * Returns whether SQL may leave autocommit mode without the driver, and that saves a round trip.
   */
  boolean canBeginTransaction(int probeNumber);

  /** Returns a statement that leaves autocommit mode and runs {@code checks}. */
  String formatBegin(Checks checks);

  /** Follows a failure of that statement, and returns whether the driver should begin instead. */
  boolean recordBeginFailure(SQLException failure);

  /** Returns the statement that commits after {@link #formatBegin} and restores autocommit mode. */
  String getCommitSql();

  /** Returns whether a query can carry checks, so that they precede a write at no round trip. */
  boolean canPrecedeQuery();

  /** Returns a statement that runs {@code checks} and then returns the rows of {@code querySql}. */
  String formatCheckedQuery(Checks checks, String querySql);

  /** Returns whether a statement of {@link CommitSql} can include {@code checks}. */
  boolean canPrecedeUndoInsert(Checks checks);

  /** Returns whether a check has failed, in which case its statement had no effect. */
  boolean isCheckFailure(SQLException failure);
}
