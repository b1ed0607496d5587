package dev.quorate.jdbc;

import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.transaction.Participant;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the routines and sequences that the database has lost while the service runs, as in a
 * failover to a replica without them. Thread-safe.
 */
final class FunctionRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(FunctionRepair.class);

  private final DataSource pool;
  private final Participant participant;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  FunctionRepair(DataSource pool, Participant participant) {
    this.pool = pool;
    this.participant = participant;
  }

  /**
   * Runs SQL only after an undo insert has missed an object; DDL on that branch's connection would
   * commit its writes. A failure is only logged, because local transactions need no such object.
   */
  void repairFunctions() {
    if (!participant.undoTable().hasSchemaFailure() || !isRunning.compareAndSet(false, true)) {
      return;
    }
    participant.undoTable().resetSchemaFailure();
    try (Connection connection = ConnectionLease.borrowConnection(pool)) {
      boolean isAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      try {
        participant.guard().verifyConnection(connection);
        DatabaseSetup.createMissingFunctions(connection, participant.sessions().getDialect());
      } finally {
        connection.setAutoCommit(isAutoCommit);
      }
    } catch (SQLException failure) {
      LOGGER.warn("Creating the missing quorate_ routines failed: {}", failure.getMessage());
    } finally {
      isRunning.set(false);
    }
  }
}
