package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.Outcome;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.core.OutboxDatabase;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.FormatVersions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An event is a row of its branch, so it is visible only once its transaction has committed. */
record PreparedOutboxDatabase(PreparedResource resource) implements OutboxDatabase {
  @Override
  public String getResourceName() {
    return resource.handle().getName().value();
  }

  @Override
  public String quoteTable(String name) {
    CoreDialect core = resource.database().core;
    return core.quoteTable(new TableName(core.getHomeSchema(), name));
  }

  @Override
  public boolean hasTable(String name) throws SQLException {
    CoreDialect core = resource.database().core;
    Identifier schema = new Identifier(core.getHomeSchema(), true);
    return readMetadata(
        connection ->
            core.resolveTable(connection, schema, new Identifier(name, true)).isPresent());
  }

  @Override
  public void checkUndoPrivileges() {}

  @Override
  public boolean canStoreEvents() {
    return resource.handle().getFormatVersion() >= FormatVersions.V4;
  }

  @Override
  public String formatUnsettledCount(String transactionIdSql) {
    return "0";
  }

  @Override
  public Map<Long, Long> findHiddenEvents(Map<Long, Set<Long>> listedNumbersByKeyHash)
      throws SQLException {
    String tableSql = quoteTable(EventRow.TABLE_NAME);
    return runQuery(
        connection ->
            resource
                .database()
                .hiddenEvents
                .findEvents(connection, tableSql, listedNumbersByKeyHash));
  }

  /** No visible event is unsettled. */
  @Override
  public CompletableFuture<Outcome> queryOutcomeAsync(long transactionId) {
    return CompletableFuture.completedFuture(Outcome.COMMITTED);
  }

  @Override
  public boolean ownsConnection(Connection connection) throws SQLException {
    return findConnection(connection) != null;
  }

  @Override
  public void addEvent(Connection connection, EventRow row) throws SQLException {
    LogicalConnection logical = findConnection(connection);
    if (logical == null) {
      throw new IllegalArgumentException(
          "The connection is not from the data source of the outbox of " + getResourceName());
    }
    logical.addEvent(row);
  }

  @Override
  public <T> T runQuery(SqlCall<T> call) throws SQLException {
    return readMetadata(
        connection -> {
          resource.database().guard.verifyConnection(connection);
          return call.runCall(connection);
        });
  }

  @Override
  public <T> T runUpdate(SqlCall<T> call) throws SQLException {
    return runQuery(call);
  }

  /**
   * READ UNCOMMITTED would show undecided events, and higher levels take gap or predicate locks.
   */
  @Override
  public <T> T readMetadata(SqlCall<T> call) throws SQLException {
    PreparedDatabase database = resource.database();
    boolean changesIsolation = database.defaultIsolation != Connection.TRANSACTION_READ_COMMITTED;
    try (Connection connection = resource.pool().getConnection()) {
      connection.setAutoCommit(true);
      if (changesIsolation) {
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      }
      try {
        return call.runCall(connection);
      } finally {
        if (!connection.isClosed()) {
          if (changesIsolation) {
            connection.setTransactionIsolation(database.defaultIsolation);
          }
          connection.setAutoCommit(database.isAutoCommitDefault);
        }
      }
    }
  }

  private @Nullable LogicalConnection findConnection(Connection connection) throws SQLException {
    LogicalConnection logical = LogicalConnection.findConnection(connection);
    return logical != null && logical.getResource().equals(resource) ? logical : null;
  }
}
