package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.client.internal.participant.IndependentWork;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pooled connection of one logical connection outside global transactions. In strict mode, a
 * local transaction that begins without a declared scope is read-only, so the database refuses the
 * writes of a thread that has lost its global transaction. One thread at a time uses it.
 */
final class LocalTarget implements Target, AutoCloseable {
  private final PreparedDatabase database;
  private final Resource handle;
  private final boolean isStrict;
  private final Connection connection;
  private final Map<String, DriverCall> appliedSettings = new HashMap<>();
  private @Nullable LocalTransaction current;
  private int isolation;
  private boolean isWriteRefused;
  private boolean isUndeclared;

  /** After a switchover, the pool would lend such a connection again and again. */
  private boolean isOnWrongServer;

  LocalTarget(PreparedResource resource) throws SQLException {
    database = resource.database();
    handle = resource.handle();
    isStrict = resource.options().isStrict();
    isolation = database.defaultIsolation;
    connection = resource.pool().getConnection();
    try {
      connection.setAutoCommit(true);
    } catch (SQLException failure) {
      try (connection) {
        throw failure;
      }
    }
  }

  @Override
  public @Nullable Object callConnection(DriverCall call, Map<String, DriverCall> settings)
      throws SQLException {
    for (Map.Entry<String, DriverCall> setting : settings.entrySet()) {
      if (!setting.getValue().equals(appliedSettings.put(setting.getKey(), setting.getValue()))) {
        setting.getValue().invokeOn(connection);
      }
    }
    return call.invokeOn(connection);
  }

  @Override
  public @Nullable Object executeStatement(
      LocalTransaction transaction, @Nullable Statement statement, Execution execution)
      throws SQLException {
    if (!transaction.equals(current)) {
      beginTransaction(transaction);
    }
    boolean emulatesAutoCommit = transaction.isAutoCommit && !connection.getAutoCommit();
    try {
      if (emulatesAutoCommit && statement != null) {
        statement.setFetchSize(0); // As in autocommit mode; the commit would close a cursor.
      }
      Object result = execution.runStatement();
      if (emulatesAutoCommit) {
        commitTransaction(transaction);
      }
      return result;
    } catch (SQLException failure) {
      if (emulatesAutoCommit) {
        try {
          rollBackTransaction(transaction);
        } catch (SQLException rollbackFailure) {
          failure.addSuppressed(rollbackFailure);
        }
      }
      throw isUndeclared && isReadOnlyFailure(failure) ? createScopeRefusal(failure) : failure;
    }
  }

  @Override
  public void commitTransaction(LocalTransaction transaction) throws SQLException {
    if (!connection.getAutoCommit()) {
      connection.commit();
    }
  }

  @Override
  public void rollBackTransaction(LocalTransaction transaction) throws SQLException {
    if (!connection.getAutoCommit()) {
      connection.rollback();
    }
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      try {
        if (!connection.getAutoCommit()) {
          connection.rollback();
        }
        applyMode(/* refusesWrites= */ false, database.defaultIsolation);
        connection.setAutoCommit(database.isAutoCommitDefault);
        if (isOnWrongServer) {
          PooledConnections.evictConnection(connection);
        }
      } catch (SQLException failure) {
        PooledConnections.evictConnection(connection);
      }
    }
  }

  private void beginTransaction(LocalTransaction transaction) throws SQLException {
    isUndeclared =
        isStrict
            ? !TransactionContext.isInLocalScope()
            : TransactionContext.isInUnscopedCoroutine();
    connection.setAutoCommit(true);
    if (!isUndeclared && !transaction.isReadOnly) {
      try {
        prepareWrite();
      } catch (SQLException failure) {
        isOnWrongServer = database.guard.isOnFormerServer(connection);
        throw failure;
      }
    }
    applyMode(isUndeclared || transaction.isReadOnly, transaction.isolation);
    connection.setAutoCommit(
        transaction.isAutoCommit
            && !(isUndeclared && database.dialect.refusesWritesOnlyInTransaction()));
    current = transaction;
  }

  private void prepareWrite() throws SQLException {
    try {
      HeaderVerification.verifyBoundHeaders();
    } catch (QuorateException refusal) {
      throw new SQLException(
          "The header of the suspended global transaction is not verified: " + refusal.getMessage(),
          refusal);
    }
    IndependentWork.recordStart();
    // Without strict mode and a scope, most transactions only read, which any server may serve.
    boolean isDeclared = TransactionContext.isInLocalScope();
    if (isDeclared || database.dialect.losesLocksInCrash()) {
      database.guard.verifyConnection(connection);
      database.recoveredBranches.awaitBranches(connection);
    }
    if (isDeclared) {
      database.guard.verifyCheckpoint(connection, handle.getMinCheckpoint());
    }
  }

  private void applyMode(boolean refusesWrites, int newIsolation) throws SQLException {
    if (refusesWrites != isWriteRefused) {
      database.dialect.setWritesRefused(connection, refusesWrites);
      isWriteRefused = refusesWrites;
    }
    if (newIsolation != isolation) {
      connection.setTransactionIsolation(newIsolation);
      isolation = newIsolation;
    }
  }

  /** Connector/J can refuse a write itself, with its general SQLSTATE. */
  private boolean isReadOnlyFailure(SQLException failure) {
    return database.guard.isReadOnlyFailure(failure)
        || String.valueOf(failure.getMessage()).startsWith("Connection is read-only");
  }

  private static SQLException createScopeRefusal(SQLException cause) {
    SQLException refusal =
        SqlStates.createRefusal(
            "a write or a row lock in a local transaction that began without a declared scope. If it belongs to a global transaction, its thread or request has lost that transaction: submit the task through TransactionContext.wrapExecutor, or pass on the "
                + TransactionContext.TRANSACTION_ID_HEADER
                + " header. If it should commit by itself, annotate the bean's method or class with @LocalWrites, or run the whole local transaction in TransactionContext.runLocal. See docs/guides/scopes.md");
    refusal.initCause(cause);
    return refusal;
  }
}
