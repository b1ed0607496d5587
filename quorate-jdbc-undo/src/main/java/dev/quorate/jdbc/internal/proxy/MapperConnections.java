package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.transaction.CachedReads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Applies {@link CachedReads} to an application's connection, unless that is unwrapped. */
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

  public static void validateOmittedWrite(Connection connection) throws SQLException {
    LogicalConnection logical = ConnectionHandle.findLogicalConnection(connection);
    if (logical != null && !logical.isAutoCommit()) {
      CachedReads.validateOmittedWrite(logical.getTransaction());
    }
  }
}
