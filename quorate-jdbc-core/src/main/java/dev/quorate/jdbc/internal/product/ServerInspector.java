package dev.quorate.jdbc.internal.product;

import dev.quorate.client.DatabaseIdentity.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Reads which server a connection reaches, its clock, and how it replicates. It needs no privilege.
 */
public interface ServerInspector {
  /**
   * Returns a text that is equal for all connections to one running server, and differs for a
   * replica or a copy. It may change with a restart.
   */
  String describeServer(Connection connection) throws SQLException;

  /**
   * Returns whether {@code connection} certainly stays on its server. A pooler or a driver that
   * reconnects can replace the server between two transactions.
   */
  default boolean keepsServer(Connection connection) throws SQLException {
    return false;
  }

  /** Returns a query for phase two's settings, if the driver can reconnect and lose them. */
  default Optional<String> findSettingsQuery(Connection connection) throws SQLException {
    return Optional.empty();
  }

  /** Returns the source of the undo records' sequence numbers, if a dump does not preserve it. */
  default Optional<String> findSequenceSourceSql() {
    return Optional.empty();
  }

  /** Returns an expression for the server's time, in fractional seconds since 1970. */
  String getTimeSql();

  default Role readRole(Connection connection) throws SQLException {
    return Role.PRIMARY;
  }

  /** Describes why a failover can lose a commit, if there are standbys and none is synchronous. */
  default Optional<String> findFailoverRisk(Connection connection) throws SQLException {
    return Optional.empty();
  }

  /** Fails if a replication setting keeps phase two from writing. */
  default void checkReplicationFormat(Connection connection) throws SQLException {}

  /** Returns whether {@code failure} says that the server accepts no writes. */
  default boolean isReadOnlyFailure(SQLException failure) {
    return "25006".equals(failure.getSQLState());
  }

  /** Returns whether the driver may move {@code connection} to another server. It runs no SQL. */
  default boolean mayReconnect(Connection connection) throws SQLException {
    return false;
  }
}
