package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.transaction.CachedReads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The operations of a mapper, such as Hibernate, on its connection, unless that is unwrapped. */
public final class MapperConnections {
  private MapperConnections() {}

  public static void addRequestReads(
      Connection connection, TransactionContext context, List<Runnable> failureActions)
      throws SQLException {
    LogicalConnection logical = ConnectionHandle.findLogicalConnection(connection);
    if (logical != null) {
      CachedReads.addRequestReads(
          logical.getParticipant(), logical.getHolder(), context, failureActions);
    }
  }

  public static void addFailureActions(Connection connection, List<Runnable> failureActions)
      throws SQLException {
    LogicalConnection logical = ConnectionHandle.findLogicalConnection(connection);
    if (logical != null) {
      CachedReads.addFailureActions(logical.getParticipant(), logical.getHolder(), failureActions);
    }
  }

  /** Returns whether {@code sql} is a local write that needs no scope. It does not run it. */
  public static boolean writesOnlyExcludedTables(Connection connection, String sql)
      throws SQLException {
    LogicalConnection logical = ConnectionHandle.findLogicalConnection(connection);
    return logical != null && StatementAdmission.writesOnlyExcludedTables(logical, sql);
  }

  public static void validateOmittedWrite(Connection connection) throws SQLException {
    LogicalConnection logical = ConnectionHandle.findLogicalConnection(connection);
    if (logical != null && !logical.isAutoCommit()) {
      CachedReads.validateOmittedWrite(logical.getTransaction());
    }
  }
}
