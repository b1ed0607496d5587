package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.Outcome;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.core.OutboxDatabase;
import dev.quorate.jdbc.internal.core.WriteScopes;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.protocol.FormatVersions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;

/** Gives an outbox the database of a data source whose branches have undo records. */
final class WrappedOutboxDatabase implements OutboxDatabase {
  private static final String ACCESS_VIOLATION_CLASS = "42";

  private final Participant participant;
  private final Dialect dialect;

  WrappedOutboxDatabase(Participant participant) {
    this.participant = participant;
    dialect = participant.sessions().getDialect();
  }

  @Override
  public String getResourceName() {
    return participant.resource().getName().value();
  }

  @Override
  public String quoteTable(String name) {
    return dialect.quoteTable(new TableName(dialect.getHomeSchema(), name));
  }

  @Override
  public boolean hasTable(String name) throws SQLException {
    TableName table = new TableName(dialect.getHomeSchema(), name);
    return readMetadata(connection -> dialect.loadTable(connection, table).isPresent());
  }

  @Override
  public void checkUndoPrivileges() throws SQLException {
    DataSource phaseTwoSource = participant.catalog().getSchema().findPhaseTwoDataSource();
    if (phaseTwoSource == null) {
      return;
    }
    String table = quoteTable(EventRow.TABLE_NAME);
    try (Connection connection = phaseTwoSource.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(true);
      statement.executeUpdate("DELETE FROM " + table + " WHERE transaction_id = 0 AND 1 = 0");
    } catch (SQLException failure) {
      String state = failure.getSQLState();
      if (state == null || !state.startsWith(ACCESS_VIOLATION_CLASS)) {
        throw failure;
      }
      throw new SQLNonTransientException(
          "An undo could not delete events; the phase-two account needs GRANT SELECT, DELETE ON "
              + table,
          state,
          failure);
    }
  }

  @Override
  public boolean canStoreEvents() {
    return participant.resource().getFormatVersion() >= FormatVersions.V4;
  }

  @Override
  public String formatUnsettledCount(String transactionIdSql) {
    return "(SELECT count(*) FROM %s u WHERE u.transaction_id = %s AND u.payload IS NOT NULL)"
        .formatted(quoteTable(UndoTable.NAME), transactionIdSql);
  }

  @Override
  public CompletableFuture<Outcome> queryOutcomeAsync(long transactionId) {
    return participant.client().queryOutcomeAsync(transactionId);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean ownsConnection(Connection connection) throws SQLException {
    LogicalConnection logical = ConnectionHandle.findLogicalConnection(connection);
    return logical != null && logical.getParticipant() == participant;
  }

  @Override
  public void addEvent(Connection connection, EventRow row) throws SQLException {
    LogicalConnection logical = ConnectionHandle.findLogicalConnection(connection);
    if (logical == null || !ownsConnection(connection)) {
      throw new IllegalArgumentException(
          "The connection is not from the data source of the outbox of " + getResourceName());
    } else if (!canStoreEvents()) {
      throw logical.recordRefusal(
          SqlErrors.createRefusal(
              "an event before the cluster has switched to format version 4; see the upgrade steps in CHANGELOG.md"));
    } else if (participant.isStrict()
        && TransactionContext.getCurrent() == null
        && !TransactionContext.isInLocalScope()) {
      throw logical.recordRefusal(
          SqlErrors.createRefusal(
              "an event without a declared scope; publish it in a global transaction, or in TransactionContext.runLocal"));
    }
    if (TransactionContext.getCurrent() == null) {
      WriteScopes.prepareIndependentWrite();
    }
    logical.addEvent(row);
  }

  @Override
  public <T> T readMetadata(SqlCall<T> call) throws SQLException {
    try (Session session = participant.sessions().openSession()) {
      return runAtReadCommitted(session.getConnection(), call);
    }
  }

  @Override
  public <T> T runQuery(SqlCall<T> call) throws SQLException {
    return runCall(call, /* needsWriterPermit= */ false);
  }

  @Override
  public <T> T runUpdate(SqlCall<T> call) throws SQLException {
    return runCall(call, dialect.getSingleWriter().isPresent());
  }

  /** In autocommit mode, a paused instance holds no row lock. */
  private <T> T runCall(SqlCall<T> call, boolean needsWriterPermit) throws SQLException {
    try (Session session = participant.sessions().openSession()) {
      participant.guard().verifySession(session);
      if (needsWriterPermit) {
        session.beginWrite(participant.lockWaitTimeout());
      }
      T result = runAtReadCommitted(session.getConnection(), call);
      session.commit();
      return result;
    }
  }

  /**
   * READ UNCOMMITTED would show an event before its undo record, and the higher levels take gap or
   * predicate locks that affect the application's transactions.
   */
  private <T> T runAtReadCommitted(Connection connection, SqlCall<T> call) throws SQLException {
    int level =
        participant.hasSqlSetIsolation().get()
            ? connection.getTransactionIsolation()
            : participant.poolDefaults().isolationLevel();
    if (level == Connection.TRANSACTION_READ_COMMITTED || dialect.getSingleWriter().isPresent()) {
      return call.runCall(connection);
    }
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    try {
      return call.runCall(connection);
    } finally {
      if (!connection.isClosed()) {
        connection.setTransactionIsolation(level);
      }
    }
  }
}
