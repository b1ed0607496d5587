package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.jdbc.internal.core.BatchRunner;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One context's branch, whose database transaction all its local transactions share (P1). A local
 * commit does nothing, and a local rollback returns to a savepoint. It keeps its connection until
 * it is prepared, aborted, or past the transaction's deadline. Thread-safe.
 */
final class BranchTarget implements Target, OpenBranches.OpenBranch {
  private static final Logger LOGGER = LoggerFactory.getLogger(BranchTarget.class);
  private static final String SAVEPOINT_NAME = "quorate_local";

  private final PreparedResource resource;
  private final PreparedDatabase database;
  private final TransactionContext context;
  private final ReentrantLock lock = new ReentrantLock();
  private final Set<LocalTransaction> openTransactions = new HashSet<>();

  /** Precedes every statement of the branch. */
  private final long startNanos = System.nanoTime();

  private @Nullable Connection connection;
  private Map<String, DriverCall> appliedSettings = Map.of();
  private @Nullable Registration registration;
  private @Nullable Future<?> expiry;
  private long transactionId;
  private int isolation;

  /** Whether the database transaction is open. */
  private boolean isBegun;

  /** Whether a begin may have changed the session's settings. */
  private boolean needsReset;

  /** Whether the latest local transaction began at the savepoint, and not with the branch. */
  private boolean hasSavepoint;

  private boolean hasUpdateCount;
  private boolean isPrepared;
  private boolean isEnded;

  BranchTarget(PreparedResource resource, TransactionContext context) {
    this.resource = resource;
    this.context = context;
    database = resource.database();
  }

  @Override
  public @Nullable Object callConnection(DriverCall call, Map<String, DriverCall> settings)
      throws SQLException {
    lock.lock();
    try {
      checkOpen();
      if (connection == null) {
        borrowConnection(settings);
      } else if (!hasSameNamespace(settings)) {
        throw refuse("connections with different schemas or catalogs in one prepared branch");
      }
      return call.invokeOn(getConnection());
    } finally {
      lock.unlock();
    }
  }

  @Override
  public @Nullable Object executeStatement(
      LocalTransaction transaction, @Nullable Statement statement, Execution execution)
      throws SQLException {
    lock.lock();
    try {
      checkOpen();
      verifyBinding();
      enterTransaction(transaction);
      try {
        Object result = execution.runStatement();
        hasUpdateCount |=
            statement != null && !(result instanceof ResultSet) && !Boolean.TRUE.equals(result);
        return result;
      } catch (SQLException failure) {
        handleStatementFailure(transaction, failure);
        throw failure;
      } finally {
        if (transaction.isAutoCommit) {
          openTransactions.remove(transaction);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void commitTransaction(LocalTransaction transaction) throws SQLException {
    lock.lock();
    try {
      checkOpen();
      if (transaction.hasFailedStatement && database.dialect.abortsOnFailure()) {
        try {
          Queries.executeSql(getConnection(), "SELECT 1");
        } catch (SQLException aborted) {
          rollBackTransaction(transaction);
          throw aborted;
        }
      }
      openTransactions.remove(transaction);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void rollBackTransaction(LocalTransaction transaction) throws SQLException {
    lock.lock();
    try {
      if (!openTransactions.remove(transaction) || isEnded) {
        return;
      } else if (transaction.isInterleaved) {
        failBranch("a local rollback would also undo another connection's work");
      } else if (hasSavepoint) {
        Queries.executeSql(getConnection(), "ROLLBACK TO SAVEPOINT " + SAVEPOINT_NAME);
      } else {
        database.dialect.rollBackBranch(getConnection(), transactionId);
        resetSession();
        isBegun = false;
        hasUpdateCount = false;
      }
    } catch (SQLException failure) {
      failBranch("a local rollback failed");
      throw failure;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void checkSavepointRollback(LocalTransaction transaction) throws SQLException {
    lock.lock();
    try {
      if (transaction.isInterleaved) {
        throw refuse(
            "a rollback to a savepoint after another connection has used the prepared branch");
      }
    } finally {
      lock.unlock();
    }
  }

  boolean isOpen() {
    lock.lock();
    try {
      return !isEnded && !context.isRollbackOnly();
    } finally {
      lock.unlock();
    }
  }

  /** Fails the branch, because its caller may ignore the refusal. */
  SQLException refuse(String construct) {
    lock.lock();
    try {
      failBranch("a statement was refused in prepared mode");
      return SqlStates.createRefusal(construct);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void prepareBranch() throws SQLException {
    lock.lock();
    try {
      if (isEnded) {
        return;
      } else if (!openTransactions.stream().allMatch(transaction -> transaction.isImplicit)) {
        throw new SQLNonTransientException(
            "A local transaction in resource %s is unfinished at the response or the global commit"
                .formatted(resource.handle().getName()),
            "25000");
      }
      Registration current = registration;
      if (current != null) {
        current.awaitAcceptance();
        voteOnWork(current);
      }
      endBranch();
    } catch (SQLException | RuntimeException failure) {
      failBranch("a branch could not be prepared");
      throw failure;
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void abortBranch() {
    BatchRunner.THREADS.execute(() -> abortWithReason(""));
  }

  private void voteOnWork(Registration current) throws SQLException {
    if (!isBegun) {
      current.voteReadOnly();
      return;
    }
    Connection branchConnection = getConnection();
    boolean isReadOnly = !hasUpdateCount && database.dialect.tryEndReadOnlyBranch(branchConnection);
    if (!isReadOnly) {
      prepareTransaction(current, branchConnection);
    }
    isBegun = false;
    try {
      // Outside the branch, whose snapshot may be older than the checkpoint.
      database.guard.verifyCheckpointSince(
          branchConnection, resource.handle().getMinCheckpoint(), startNanos);
    } catch (SQLException | RuntimeException failure) {
      if (!isReadOnly) {
        current.reportUnknownPrepare();
      }
      throw failure;
    }
    if (isReadOnly) {
      current.voteReadOnly();
    } else {
      isPrepared = true;
      current.votePrepared();
    }
  }

  private void prepareTransaction(Registration current, Connection branchConnection)
      throws SQLException {
    boolean isResultKnown = false;
    try {
      database.dialect.prepareBranch(branchConnection, transactionId, current.getBranchId());
      isResultKnown = true;
    } catch (SQLException failure) {
      // The server has refused it only if the session still answers.
      isResultKnown =
          database.core.classifyFailure(failure) != FailureKind.CONNECTION
              && tryRollBack(branchConnection);
      throw failure;
    } finally {
      if (!isResultKnown) {
        current.reportUnknownPrepare();
      }
    }
  }

  private void abortWithReason(String reason) {
    lock.lock();
    try {
      failBranch(reason);
    } finally {
      lock.unlock();
    }
  }

  private void checkOpen() throws SQLException {
    if (context.isRollbackOnly()) {
      failBranch("");
      throw BranchErrors.createRollback(
          "transaction %s is rollback-only (%s)".formatted(context, context.getRollbackReason()),
          null);
    } else if (isEnded || (connection == null && CallReceipts.forContext(context).isClosed())) {
      // The caller may have a receipt already, which no flag of this context can take back.
      context.markRollbackOnly("a statement after the end of a prepared branch");
      var unused = resource.client().abortTransactionAsync(context);
      throw SqlStates.createRefusal(
          "a statement of transaction %s after its response or its commit has started, because its branch is %s. Load all data first"
              .formatted(context, isPrepared ? "prepared" : "closed"));
    }
  }

  private void verifyBinding() throws SQLException {
    try {
      context.verifyBinding();
    } catch (QuorateException refusal) {
      failBranch("");
      throw new SQLNonTransientException(refusal.getMessage(), "25000", refusal);
    }
  }

  private boolean hasSameNamespace(Map<String, DriverCall> settings) {
    return Objects.equals(settings.get("setSchema"), appliedSettings.get("setSchema"))
        && Objects.equals(settings.get("setCatalog"), appliedSettings.get("setCatalog"));
  }

  private void borrowConnection(Map<String, DriverCall> settings) throws SQLException {
    try {
      database.guard.checkDurability(null);
      Connection borrowed = resource.pool().getConnection();
      connection = borrowed;
      expiry =
          Timers.scheduleTask(
              context.getRemainingTime(), () -> abortWithReason("the transaction's timeout"));
      PooledConnections.changeAutoCommit(borrowed, /* isAutoCommit= */ true);
      for (DriverCall setting : settings.values()) {
        setting.invokeOn(borrowed);
      }
      appliedSettings = Map.copyOf(settings);
    } catch (SQLException | RuntimeException failure) {
      failBranch("a branch got no connection");
      throw failure;
    }
  }

  private void enterTransaction(LocalTransaction transaction) throws SQLException {
    for (LocalTransaction other : openTransactions) {
      other.isInterleaved |= !other.equals(transaction);
    }
    if (!openTransactions.add(transaction)) {
      return;
    }
    try {
      if (!isBegun) {
        beginTransaction(transaction.isolation);
      } else if (transaction.isolation > isolation) {
        throw SqlStates.createRefusal(
            "a local transaction with a stricter isolation level than the first one of its prepared branch");
      } else {
        database.dialect.moveSavepoint(getConnection(), SAVEPOINT_NAME, hasSavepoint);
        hasSavepoint = true;
      }
    } catch (SQLException | RuntimeException failure) {
      failBranch("a prepared branch could not begin");
      throw failure;
    }
  }

  private void beginTransaction(int firstIsolation) throws SQLException {
    if (registration == null) {
      registration = new Registration(resource, context);
    }
    Connection branchConnection = getConnection();
    isolation = firstIsolation;
    BranchStart start =
        registration.createStart(
            isolation == database.defaultIsolation ? null : formatIsolation(isolation));
    transactionId = start.transactionId();
    boolean isIdentifiedFirst = database.dialect.losesLocksInCrash();
    if (isIdentifiedFirst) {
      database.guard.verifyConnection(branchConnection);
      database.recoveredBranches.awaitBranches(branchConnection);
    }
    isBegun = true;
    needsReset = true;
    if (!database.dialect.beginBranch(branchConnection, start)) {
      throw BranchErrors.createSecondExecutionRefusal(resource.handle().getName());
    }
    // A pooler chooses the server for each transaction.
    database.guard.verifyConnection(branchConnection);
  }

  private void handleStatementFailure(LocalTransaction transaction, SQLException failure) {
    transaction.hasFailedStatement = true;
    FailureKind kind = database.core.classifyFailure(failure);
    if (kind == FailureKind.CONNECTION
        || kind == FailureKind.LOCK_TIMEOUT
        || (kind == FailureKind.TRANSACTION_ROLLBACK && !"25P02".equals(failure.getSQLState()))
        || (connection != null && database.dialect.hasTransactionEnded(connection))) {
      failBranch("a statement failed with SQLSTATE " + failure.getSQLState());
    } else if (transaction.isAutoCommit && database.dialect.abortsOnFailure()) {
      try {
        rollBackTransaction(transaction);
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
    }
  }

  /** Does nothing once the branch has ended. {@code reason} has no row values. */
  private void failBranch(String reason) {
    if (!isEnded) {
      context.markRollbackOnly(reason);
      endBranch();
      if (registration != null) {
        registration.voteFailed();
      }
    }
  }

  private void endBranch() {
    isEnded = true;
    if (expiry != null) {
      expiry.cancel(/* mayInterruptIfRunning= */ false);
    }
    Connection borrowed = connection;
    if (borrowed == null) {
      return;
    }
    try (borrowed) {
      try {
        if (isBegun) {
          database.dialect.rollBackBranch(borrowed, transactionId);
        }
        resetSession();
        PooledConnections.changeAutoCommit(borrowed, database.isAutoCommitDefault);
      } catch (SQLException | RuntimeException failure) {
        PooledConnections.evictConnection(borrowed);
        throw failure;
      }
      if (database.guard.isOnFormerServer(borrowed)) {
        PooledConnections.evictConnection(borrowed);
      }
    } catch (SQLException | RuntimeException failure) {
      LOGGER.debug("Returning the connection of transaction {} failed", context, failure);
    }
  }

  private boolean tryRollBack(Connection branchConnection) {
    try {
      database.dialect.rollBackBranch(branchConnection, transactionId);
      isBegun = false;
      return true;
    } catch (SQLException failure) {
      return false;
    }
  }

  private void resetSession() throws SQLException {
    if (needsReset) {
      needsReset = false;
      database.dialect.resetSession(getConnection());
    }
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection);
  }

  private static String formatIsolation(int level) {
    return switch (level) {
      case Connection.TRANSACTION_SERIALIZABLE -> "SERIALIZABLE";
      case Connection.TRANSACTION_REPEATABLE_READ -> "REPEATABLE READ";
      default -> "READ COMMITTED";
    };
  }
}
