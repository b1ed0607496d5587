package dev.quorate.jdbc;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.core.PoolWrapper;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.proxy.LogicalConnection;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.Participant.PoolDefaults;
import dev.quorate.jdbc.internal.transaction.PoolServers.Routing;
import dev.quorate.jdbc.internal.transaction.QueryValidator;
import dev.quorate.jdbc.internal.undo.UndoScanner;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The result of {@link QuorateDataSource#wrapReplica}. Thread-safe. */
public final class ReplicaDataSource extends PoolWrapper {
  private final QuorateDataSource primarySource;
  private final Participant primary;
  private final String clusterId;

  /** Created at the first use, so that an unreachable replica does not prevent a startup. */
  private final AtomicReference<@Nullable Participant> replica = new AtomicReference<>();

  ReplicaDataSource(
      QuorateDataSource primarySource, Participant primary, String clusterId, DataSource pool) {
    super(pool);
    this.primarySource = primarySource;
    this.primary = primary;
    this.clusterId = clusterId;
  }

  @Override
  public Connection getConnection() throws SQLException {
    if (TransactionContext.getCurrent() != null) {
      return primarySource.getConnection();
    }
    primarySource.checkAvailable();
    Participant participant = replica.get();
    if (participant == null) {
      participant = inspectReplica();
      replica.compareAndSet(null, participant);
    }
    return LogicalConnection.openConnection(participant);
  }

  private Participant inspectReplica() throws SQLException {
    Dialect dialect;
    PoolDefaults poolDefaults;
    Routing routing;
    try (Connection connection = ConnectionLease.borrowConnection(getPool())) {
      boolean isAutoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      DialectProvider provider = Dialects.findProvider(connection.getMetaData());
      dialect = provider.createDialect(connection);
      routing =
          provider.getServerInspector().keepsServer(connection)
              ? Routing.REPLICA_PER_CONNECTION
              : Routing.REPLICA_PER_TRANSACTION;
      poolDefaults =
          new PoolDefaults(
              dialect.readNamespace(connection),
              isAutoCommit,
              connection.isReadOnly(),
              connection.getTransactionIsolation(),
              dialect.getConstraintControl() == ConstraintControl.POSTGRESQL
                  && routing == Routing.REPLICA_PER_TRANSACTION);
      connection.setAutoCommit(isAutoCommit);
    }
    String resourceName = primary.resource().getName().value();
    SessionSource sessions =
        new SessionSource(getPool(), dialect, primary.sessions().getIdleTransactionTimeout());
    verifyIdentity(sessions, resourceName);
    UndoScanner scanner = new UndoScanner(dialect, resourceName, clusterId);
    return primary.createReplica(
        sessions, poolDefaults, new QueryValidator(primary.queryValidator(), scanner, routing));
  }

  /** Read keys contain the name of the schema, so under another name they would match no write. */
  private void verifyIdentity(SessionSource sessions, String resourceName) throws SQLException {
    String schema = sessions.getDialect().getHomeSchema();
    String primarySchema = primary.sessions().getDialect().getHomeSchema();
    if (!schema.equals(primarySchema)) {
      throw new SQLNonTransientException(
          "The replica of resource %s must use the primary's schema %s, but uses %s"
              .formatted(resourceName, primarySchema, schema),
          "55000");
    }
    try (Session session = sessions.openSession()) {
      new ResourceTable(sessions.getDialect(), resourceName, clusterId).verifyReplica(session);
    }
  }
}
