package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The pooled connection of a branch, and what the application has done to it that outlasts the
 * branch's transaction. It returns to the pool only in a known state. Its branch's lock guards it.
 */
final class BranchSession {
  final Connection connection;
  final SessionSettings settings;
  final SessionValues values;

  /** Those of all its statements. */
  final Set<String> routineNames = new HashSet<>(0);

  private final PreparedDatabase database;

  /** They have changed the session or hold a driver's object, and may go on until they close. */
  private final Set<LogicalConnection> dependents = new HashSet<>(0);

  /** Another connection has run a statement since their latest change. */
  private final Set<LogicalConnection> interruptedConnections = new HashSet<>(0);

  private @Nullable LogicalConnection lastConnection;
  private boolean hasRunUnknownCode;
  private boolean isExposed;

  /** Whether the database transaction is open. */
  private boolean isBegun;

  /** Whether a begin may have changed the session's settings. */
  private boolean needsReset;

  private long transactionId;

  BranchSession(PreparedDatabase database, Connection connection) {
    this.database = database;
    this.connection = connection;
    settings = new SessionSettings(connection, database.dialect);
    values = new SessionValues(settings);
  }

  boolean isBegun() {
    return isBegun;
  }

  boolean isExposed() {
    return isExposed;
  }

  /** Returns false if another execution of the transaction has a branch. */
  boolean beginTransaction(BranchStart start) throws SQLException {
    transactionId = start.transactionId();
    isBegun = true;
    needsReset = true;
    return database.dialect.beginBranch(connection, start);
  }

  /** Follows a prepare, or the commit of a transaction that has only read. */
  void recordTransactionEnd() throws SQLException {
    isBegun = false;
    if (!hasOpenDependent()) {
      PooledConnections.changeAutoCommit(connection, /* isAutoCommit= */ true);
    }
  }

  void rollBackTransaction() throws SQLException {
    if (isBegun) {
      database.dialect.rollBackBranch(connection, transactionId);
      isBegun = false;
      settings.recordRollback();
      if (database.dialect.abortsOnFailure()) {
        values.clearValues();
      }
    }
    if (needsReset) {
      needsReset = false;
      database.dialect.resetSession(connection);
    }
  }

  /** Precedes a statement. Returns false if it would read another connection's diagnostics. */
  boolean tryRecordStatement(LogicalConnection user, StatementEffects effects) {
    if (lastConnection != null && !lastConnection.equals(user)) {
      interruptedConnections.add(lastConnection);
      if (lastConnection.isClosed() && dependents.contains(lastConnection)) {
        settings.recordClose(lastConnection.getSettings());
      }
    }
    lastConnection = user;
    if (effects.readsDiagnostics() && interruptedConnections.contains(user)) {
      return false;
    }
    if (effects.access() != StatementEffects.Access.READ) {
      interruptedConnections.remove(user);
    }
    if (effects.changesSession()) {
      dependents.add(user);
    }
    routineNames.addAll(effects.routineNames());
    hasRunUnknownCode |= effects.callsUnknownCode();
    return true;
  }

  void recordExposure(LogicalConnection user) {
    isExposed = true;
    dependents.add(user);
  }

  /**
   * Rolls back an open transaction, and returns or evicts the connection.
   *
   * @param isFailed whether the branch ends before the application has finished its work
   */
  void closeSession(boolean isFailed) throws SQLException {
    try (connection) {
      boolean isReusable = false;
      try {
        // After a rollback, a driver's object would commit by itself. A COPY also blocks it.
        if (!isExposed || !isFailed) {
          rollBackTransaction();
        }
        if (isFailed ? dependents.isEmpty() && !hasRunUnknownCode : !hasOpenDependent()) {
          PooledConnections.changeAutoCommit(connection, /* isAutoCommit= */ true);
          dependents.forEach(dependent -> settings.recordClose(dependent.getSettings()));
          settings.restoreSettings();
          PooledConnections.changeAutoCommit(connection, database.isAutoCommitDefault);
          isReusable = !database.guard.isOnFormerServer(connection);
        }
      } finally {
        if (!isReusable) {
          PooledConnections.evictConnection(connection);
        }
      }
    }
  }

  private boolean hasOpenDependent() {
    return dependents.stream().anyMatch(dependent -> !dependent.isClosed());
  }
}
