package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.ConnectionLease;
import java.sql.Connection;
import java.sql.SQLException;

/** Operations on a pool's connection that JDBC lacks. */
final class PooledConnections {
  private PooledConnections() {}

  /** Closes the driver's connection. The failure of the next call makes the pool evict it. */
  static void evictConnection(Connection connection) {
    ConnectionLease.evictConnection(connection);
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
