package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.WriteScopes;
import dev.quorate.jdbc.internal.prepared.StatementEffects.Access;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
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
  private final SessionSettings settings;
  private @Nullable LocalTransaction current;
  private int isolation;

  /** What the driver was told. Some drivers report what SQL has set since. */
  private boolean isAutoCommit = true;

  private boolean isWriteRefused;
  private boolean isSessionReadOnly;
  private boolean isUndeclared;
  private boolean isExposed;
  private boolean isClosed;

  /** Whether SQL may have begun a transaction, or turned autocommit off. */
  private boolean hasSqlTransaction;

  /** Older than the snapshot of the current transaction. */
  private long minCheckpoint;

  /** Whether the current transaction has verified the server and its checkpoint. */
  private boolean isVerified;

  /** After a switchover, the pool would lend such a connection again and again. */
  private boolean isOnWrongServer;

  LocalTarget(PreparedResource resource) throws SQLException {
    database = resource.database();
    handle = resource.handle();
    isStrict = resource.options().isStrict();
    isolation = database.defaultIsolation;
    connection = resource.pool().getConnection();
    settings = new SessionSettings(connection, database.dialect);
    try {
      connection.setAutoCommit(true);
    } catch (SQLException failure) {
      try (connection) {
        throw failure;
      }
    }
  }

  @Override
  public @Nullable Object callConnection(DriverCall call, Map<String, DriverCall> callsBySetter)
      throws SQLException {
    settings.applySettings(callsBySetter);
    return call.invokeOn(connection);
  }

  @Override
  public @Nullable Object executeStatement(
      LocalTransaction transaction,
      StatementEffects effects,
      @Nullable Statement statement,
      Execution execution)
      throws SQLException {
    settings.applySettings(transaction.connection.getSettings());
    try {
      admitStatement(transaction, effects, /* isDriverCall= */ statement == null);
      for (StatementEffects.SettingChange change : effects.settingChanges()) {
        settings.recordSqlChange(change.name());
      }
      if (!transaction.isAutoCommit || isAutoCommit) {
        return execution.runStatement();
      }
      Object result = execution.runWithoutCursor(statement);
      connection.commit();
      changeAutoCommit(true);
      return result;
    } catch (SQLException failure) {
      if (transaction.isAutoCommit && !isAutoCommit) {
        try {
          connection.rollback();
          changeAutoCommit(true);
        } catch (SQLException rollbackFailure) {
          failure.addSuppressed(rollbackFailure);
        }
      }
      throw isUndeclared && isReadOnlyFailure(failure) ? createScopeRefusal(failure) : failure;
    }
  }

  @Override
  public void commitTransaction(LocalTransaction transaction) throws SQLException {
    if (isAutoCommit) {
      return;
    }
    if (!isWriteRefused && transaction.access.mayWrite()) {
      try {
        verifyServer(() -> database.guard.verifyTransaction(() -> connection));
      } catch (SQLException refusal) {
        connection.rollback();
        throw refusal;
      }
    }
    connection.commit();
  }

  @Override
  public void rollBackTransaction(LocalTransaction transaction) throws SQLException {
    if (!isAutoCommit) {
      connection.rollback();
    }
  }

  @Override
  public void recordExposure(LogicalConnection user) {
    isExposed = true;
  }

  @Override
  public boolean isOpen() {
    return !isClosed;
  }

  /** Precedes SQL that begins a transaction or sets autocommit. */
  void recordSqlTransaction() throws SQLException {
    if (!hasSqlTransaction && isAutoCommit && !isUndeclaredScope()) {
      minCheckpoint = handle.getMinCheckpoint();
      verifyDatabase();
    }
    hasSqlTransaction = true;
  }

  /** Passes the application's {@code setAutoCommit(true)} on, if SQL may have turned it off. */
  void enableAutoCommit() throws SQLException {
    if (hasSqlTransaction) {
      connection.setAutoCommit(true);
      isAutoCommit = true;
    }
  }

  /** Returns whether the server has rolled back the whole transaction at {@code failure}. */
  boolean hasRolledBack(SQLException failure) {
    return database.dialect.hasRolledBack(connection, failure);
  }

  @Override
  public void close() throws SQLException {
    isClosed = true;
    try (connection) {
      try {
        if (!connection.getAutoCommit()) {
          connection.rollback();
        }
        PooledConnections.changeAutoCommit(connection, /* isAutoCommit= */ true);
        if (hasSqlTransaction) {
          database.dialect.rollBackSqlTransaction(connection);
        }
        applyMode(/* refusesWrites= */ false, database.defaultIsolation);
        settings.restoreSettings();
        PooledConnections.changeAutoCommit(connection, database.isAutoCommitDefault);
        if (isOnWrongServer) {
          PooledConnections.evictConnection(connection);
        }
      } catch (SQLException failure) {
        PooledConnections.evictConnection(connection);
      }
    }
  }

  private void admitStatement(
      LocalTransaction transaction, StatementEffects effects, boolean isDriverCall)
      throws SQLException {
    Access access = effects.access();
    if (!transaction.equals(current)) {
      beginTransaction(transaction, effects);
    }
    boolean isUnknownWrite = access == Access.UNKNOWN && (!isWriteRefused || hasSqlTransaction);
    if (!transaction.isCommitting && (access == Access.WRITE || isUnknownWrite)) {
      WriteScopes.checkLocalWrite(isStrict, () -> "a statement that may write");
    }
    if (isWriteRefused) {
      if (isDriverCall && access.mayWrite()) {
        refuseDriverWrites(transaction);
      }
    } else if (access.mayWrite() && !isVerified) {
      verifyDatabase();
    } else if (access.mayWrite()) {
      verifyServer(() -> database.guard.verifySession(() -> connection));
    }
    if (!isWriteRefused && access != Access.READ) {
      database.recoveredBranches.awaitBranches(connection);
    }
    transaction.access = transaction.access.selectMax(access);
  }

  private void beginTransaction(LocalTransaction transaction, StatementEffects effects)
      throws SQLException {
    isUndeclared = isUndeclaredScope();
    changeAutoCommit(true);
    minCheckpoint = handle.getMinCheckpoint();
    // A query would replace the diagnostics, and could read an old snapshot.
    isVerified &= effects.readsDiagnostics() || hasSqlTransaction;
    boolean refusesWrites = isUndeclared || transaction.isReadOnly;
    if (!refusesWrites && !isVerified && needsEarlyVerification(transaction, effects.access())) {
      verifyDatabase();
    } else if (database.guard.isRefused(connection)) {
      verifyServer(() -> database.guard.verifyConnection(connection));
    }
    applyMode(refusesWrites, transaction.isolation);
    boolean needsTransaction = isUndeclared && database.dialect.refusesWritesOnlyInTransaction();
    if (needsTransaction && transaction.isAutoCommit && isExposed) {
      refuseDriverWrites(transaction);
    }
    changeAutoCommit(transaction.isAutoCommit && !needsTransaction);
    if (needsTransaction && !database.appliesReadOnlyHint) {
      database.dialect.makeTransactionReadOnly(connection);
    }
    current = transaction;
  }

  /**
   * Above READ COMMITTED, a later query of the checkpoint would take the transaction's snapshot or
   * lock the row.
   */
  private boolean needsEarlyVerification(LocalTransaction transaction, Access access) {
    return access.mayWrite()
        || (access == Access.LOCK && database.dialect.losesLocksInCrash())
        || (!transaction.isAutoCommit
            && (transaction.isolation > Connection.TRANSACTION_READ_COMMITTED
                || TransactionContext.isInLocalScope()));
  }

  private boolean isUndeclaredScope() {
    return isStrict
        ? !TransactionContext.isInLocalScope()
        : TransactionContext.isInUnscopedCoroutine();
  }

  /** For COPY and large objects, pgJDBC begins a transaction without its read-only hint. */
  private void refuseDriverWrites(LocalTransaction transaction) throws SQLException {
    if (!database.dialect.refusesWritesOnlyInTransaction()) {
      return;
    } else if (!transaction.isAutoCommit) {
      database.dialect.makeTransactionReadOnly(connection);
    } else if (isUndeclared && !isSessionReadOnly) {
      database.dialect.setSessionReadOnly(connection, /* isReadOnly= */ true);
      isSessionReadOnly = true;
    }
  }

  private void verifyDatabase() throws SQLException {
    verifyServer(
        () -> {
          database.guard.verifyConnection(connection);
          database.guard.verifyCheckpoint(connection, minCheckpoint);
        });
    isVerified = true;
  }

  private void verifyServer(Verification verification) throws SQLException {
    try {
      verification.runVerification();
    } catch (SQLException failure) {
      isOnWrongServer = !connection.isClosed() && database.guard.isOnFormerServer(connection);
      throw failure;
    }
  }

  @FunctionalInterface
  private interface Verification {
    void runVerification() throws SQLException;
  }

  private void changeAutoCommit(boolean newValue) throws SQLException {
    if (newValue != isAutoCommit) {
      connection.setAutoCommit(newValue);
      isAutoCommit = newValue;
    }
  }

  private void applyMode(boolean refusesWrites, int newIsolation) throws SQLException {
    if (isSessionReadOnly && !refusesWrites) {
      database.dialect.setSessionReadOnly(connection, /* isReadOnly= */ false);
      isSessionReadOnly = false;
    }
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
