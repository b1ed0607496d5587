package dev.quorate.spring.internal.events;

import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.spring.internal.events.BoundConnections.LocalTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.UncategorizedSQLException;
import org.springframework.transaction.IllegalTransactionStateException;

/**
 * An event before its storage. It uses a connection that the calling thread already holds, because
 * threads that each need two could exhaust the pool.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record NewEvent(String destination, String topic, @Nullable String key, byte[] payload) {
  /**
   * Adds the event to the innermost local transaction, or returns false if that cannot store it.
   *
   * @param isGlobal whether all local transactions share one outcome, so that an outer one will do
   */
  boolean tryJoinTransaction(Collection<Outbox> outboxes, boolean isGlobal) {
    try {
      List<LocalTransaction> transactions = BoundConnections.listTransactions();
      if (!isGlobal && transactions.size() > 1 && !transactions.get(0).isOrdered()) {
        throw new IllegalTransactionStateException(
            "An event of topic %s could belong to any of %d local transactions; declare their transaction managers as beans"
                .formatted(topic, transactions.size()));
      }
      for (LocalTransaction transaction : transactions) {
        Connection connection = transaction.connection();
        for (Outbox outbox : outboxes) {
          if (connection != null && outbox.ownsConnection(connection)) {
            if (transaction.hasEnded()) {
              insertAndCommit(outbox, connection);
            } else {
              outbox.publishEvent(connection, destination, topic, key, payload);
            }
            return true;
          }
        }
        if (!isGlobal) {
          break;
        }
      }
      return false;
    } catch (SQLException failure) {
      throw translateFailure(failure);
    }
  }

  /**
   * Stores the event in a local transaction of its own. {@code outbox} belongs to {@code source}.
   */
  void storeSeparately(DataSource source, Outbox outbox) {
    try {
      for (Connection connection : BoundConnections.listIdleConnections()) {
        if (outbox.ownsConnection(connection) && !connection.isReadOnly()) {
          insertAndCommit(outbox, connection);
          return;
        }
      }
      try (Connection connection = source.getConnection()) {
        connection.setAutoCommit(true);
        insertAndCommit(outbox, connection);
      }
    } catch (SQLException failure) {
      throw translateFailure(failure);
    }
  }

  private void insertAndCommit(Outbox outbox, Connection connection) throws SQLException {
    outbox.publishEvent(connection, destination, topic, key, payload);
    if (!connection.getAutoCommit()) {
      connection.commit();
    }
  }

  private UncategorizedSQLException translateFailure(SQLException failure) {
    return new UncategorizedSQLException("Storing an event for " + destination, null, failure);
  }
}
