package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;

/** Operations on a pool's connection that JDBC lacks. */
final class PooledConnections {
  private PooledConnections() {}

  /** Closes the driver's connection. The failure of the next call makes the pool evict it. */
  static void evictConnection(Connection connection) {
    try {
      ConnectionLease.findPhysicalConnection(connection).close();
      Queries.executeSql(connection, "SELECT 1");
    } catch (SQLException expected) {
      // The pool has seen it.
    }
  }

  /**
   * Connector/J sends a statement for each {@link Connection#setAutoCommit}, also if nothing
   * changes.
   */
  static void changeAutoCommit(Connection connection, boolean isAutoCommit) throws SQLException {
    if (connection.getAutoCommit() != isAutoCommit) {
      connection.setAutoCommit(isAutoCommit);
    }
  }
}
