package dev.quorate.jdbc.internal.core;

import dev.quorate.client.Outcome;
import dev.quorate.jdbc.QuorateConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;

/**
 * All that an outbox needs from its data source. An implementation guarantees that a visible event
 * has committed globally unless {@link #formatUnsettledCount} is positive in the same snapshot.
 */
public interface OutboxDatabase {
  /** Statements on a connection that bypasses global transactions. */
  @FunctionalInterface
  interface SqlCall<T> {
    T runCall(Connection connection) throws SQLException;
  }

  /** A connection whose data source can store events. */
  interface Provider {
    OutboxDatabase createOutboxDatabase();
  }

  /** {@code source} is one of Quorate's data sources, or delegates to one. */
  static OutboxDatabase findDatabase(DataSource source) throws SQLException {
    try (Connection connection = source.getConnection()) {
      Connection unwrapped =
          connection.isWrapperFor(QuorateConnection.class)
              ? connection.unwrap(QuorateConnection.class)
              : connection;
      if (unwrapped instanceof Provider provider) {
        return provider.createOutboxDatabase();
      } else if (connection.isWrapperFor(Provider.class)) {
        return connection.unwrap(Provider.class).createOutboxDatabase();
      }
      throw new IllegalArgumentException(
          "An outbox needs a QuorateDataSource or a PreparedDataSource, and got a "
              + source.getClass().getName());
    }
  }

  String getResourceName();

  /** Returns the SQL name of one of Quorate's tables. */
  String quoteTable(String name);

  boolean hasTable(String name) throws SQLException;

  /** Fails if a separate phase-two account could not delete the events of a rollback. */
  void checkUndoPrivileges() throws SQLException;

  /** Returns whether every instance that can get an undo also deletes its events. */
  boolean canStoreEvents();

  /** Returns an SQL expression that is positive while a transaction's events can be undone. */
  String formatUnsettledCount(String transactionIdSql);

  /**
   * Follows a query of events that lists the first ones of each of its keys. Returns, by key hash,
   * the lowest sequence number of an event that the query could not see, as that of a prepared
   * branch.
   */
  default Map<Long, Long> findHiddenEvents(Map<Long, Set<Long>> listedNumbersByKeyHash)
      throws SQLException {
    return Map.of();
  }

  /** Asks the coordinator. It is called only for a transaction that is unsettled. */
  CompletableFuture<Outcome> queryOutcomeAsync(long transactionId);

  /** Returns whether {@code connection} is one of this data source. */
  boolean ownsConnection(Connection connection) throws SQLException;

  /** Inserts {@code row} at the commit of {@code connection}, once its global locks are held. */
  void addEvent(Connection connection, EventRow row) throws SQLException;

  /** Runs {@code call} in autocommit mode, and reads only committed rows. */
  <T> T runQuery(SqlCall<T> call) throws SQLException;

  /** Like {@link #runQuery}, for statements that write. They need not commit together. */
  <T> T runUpdate(SqlCall<T> call) throws SQLException;

  /** Like {@link #runQuery}, also on a database that the coordinator has not confirmed yet. */
  <T> T readMetadata(SqlCall<T> call) throws SQLException;
}
