package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.jdbc.internal.core.BatchRunner;
import dev.quorate.jdbc.internal.prepared.StatementEffects.Access;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One context's branch, whose database transaction its local transactions use one at a time (P1). A
 * local commit only passes the session on, and a write that is not committed fails the branch. It
 * keeps its connection until it is prepared, aborted, or past the transaction's deadline.
 * Thread-safe. See journal/decisions/jdbc/prepared-sessions.md.
 */
final class BranchTarget implements Target, OpenBranches.OpenBranch {
  private static final Logger LOGGER = LoggerFactory.getLogger(BranchTarget.class);
  private static final String SAVEPOINT_NAME = "quorate_local";
  private static final String LOST_WRITE_REASON =
      "a local transaction that tried to write did not commit";

  final LostUpdateCheck lostUpdates;

  private final PreparedResource resource;
  private final PreparedDatabase database;
  private final TransactionContext context;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition sessionRelease = lock.newCondition();
  private final Set<LocalTransaction> openTransactions = new HashSet<>();

  /** Precedes every statement of the branch. */
  private final long startNanos = System.nanoTime();

  private @Nullable BranchSession session;
  private @Nullable Registration registration;
  private @Nullable Future<?> expiry;

  /** The one open transaction that may have locks, savepoints and uncommitted writes. */
  private @Nullable LocalTransaction owner;

  private long transactionId;
  private int isolation;

  /** Whether the owner began at the savepoint, and not with the branch. */
  private boolean hasSavepoint;

  /** From the start of the owner. After a rollback, only a later setSchema is repeated. */
  private Runnable savepointSchemaState = () -> {};

  /** Whether it counts towards the {@link BranchLimit}. */
  private boolean isCounted;

  /** Whether a local transaction has committed a write since deferred triggers last fired. */
  private boolean mayHavePendingTriggers;

  /**
   * {@link PreparedDialect#countWrites} before the first unverified routine of a read-only
   * connection in autocommit mode, or -1.
   */
  private long readOnlyWriteCount = -1;

  private boolean hasWrite;
  private boolean isPrepared;
  private volatile boolean isEnded;

  BranchTarget(PreparedResource resource, TransactionContext context) {
    this.resource = resource;
    this.context = context;
    database = resource.database();
    lostUpdates = new LostUpdateCheck(resource);
  }

  @Override
  public @Nullable Object callConnection(DriverCall call, Map<String, DriverCall> settings)
      throws SQLException {
    lock.lock();
    try {
      checkOpen();
      if (call.equals(DriverCall.BORROW)
          && mayHavePendingTriggers
          && mayRedirectTriggers(settings)) {
        fireTriggersBeforeSchemaChange(settings);
      }
      // The caller may be another connection than that of the latest statement.
      if (session == null
          || !session.isBegun()
          || !(session.settings.mayReplaceSearchPath(settings) || mayRedirectTriggers(settings))
          || call.equals(DriverCall.BORROW)
          || call.method().getName().equals("unwrap")) {
        prepareSession(settings);
        return call.invokeOn(getConnection());
      }
      SessionValues.SavedValue searchPath =
          session.settings.saveValue("search_path", /* copyIndex= */ 0);
      prepareSession(settings);
      try {
        return call.invokeOn(getConnection());
      } finally {
        searchPath.restoreValue();
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public @Nullable Object executeStatement(
      LocalTransaction transaction,
      StatementEffects effects,
      @Nullable Statement statement,
      Execution execution)
      throws SQLException {
    lock.lock();
    try {
      checkOpen();
      verifyBinding();
      awaitSession(transaction);
      if (session == null) {
        prepareSession(transaction.connection.getSettings());
      }
      enterTransaction(transaction, effects);
      try {
        Object result = runStatement(transaction, effects, statement, execution);
        if (transaction.isAutoCommit) {
          recordCommit(transaction);
        }
        return result;
      } catch (SQLException | RuntimeException failure) {
        if (registration != null && registration.hasLockTimeout()) {
          failBranch("a statement reached its lock timeout");
          throw new SQLException(
              "The statement's waits have exceeded the lock timeout", "55P03", failure);
        }
        handleStatementFailure(transaction, effects, failure);
        throw failure;
      } finally {
        if (effects.access().mayWrite()) {
          lostUpdates.recordWrite();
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
      if (transaction.equals(owner)) {
        try {
          checkCommit(transaction);
        } catch (SQLException aborted) {
          rollBackTransaction(transaction);
          throw aborted;
        }
        endLocalSettings(transaction);
      }
      recordCommit(transaction);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void rollBackTransaction(LocalTransaction transaction) throws SQLException {
    lock.lock();
    try {
      if (!openTransactions.contains(transaction) || isEnded) {
        return;
      }
      boolean mayLoseWrite = losesWrite(transaction);
      if (mayLoseWrite && !dependsOnRoutines(transaction)) {
        failBranch(LOST_WRITE_REASON);
        return;
      } else if (transaction.equals(owner) && hasSavepoint) {
        Queries.executeSql(getConnection(), "ROLLBACK TO SAVEPOINT " + SAVEPOINT_NAME);
        savepointSchemaState.run();
      } else if (transaction.equals(owner)) {
        getSession().rollBackTransaction();
        hasWrite = false;
      }
      if (mayLoseWrite
          && database.dialect.hasWritingRoutine(getConnection(), transaction.routineNames)) {
        failBranch(LOST_WRITE_REASON);
      }
    } catch (SQLException failure) {
      failBranch("a local rollback failed");
      throw failure;
    } finally {
      releaseSession(transaction);
      lock.unlock();
    }
  }

  /** The savepoint of an ended local transaction can still exist, and precedes committed writes. */
  @Override
  public void checkSavepointRollback(@Nullable LocalTransaction transaction, Object savepoint)
      throws SQLException {
    if (transaction == null || !transaction.savepoints.containsKey(savepoint)) {
      throw refuse("a rollback to a savepoint that its local transaction has not set");
    }
  }

  @Override
  public long getReadRowCount() {
    return lostUpdates.getReadRowCount();
  }

  @Override
  public void recordSavepointRollback(long readRowCount) {
    lostUpdates.forgetRows(readRowCount);
    lock.lock();
    try {
      savepointSchemaState.run();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void recordExposure(LogicalConnection connection) {
    lostUpdates.recordExposure();
    lock.lock();
    try {
      getSession().recordExposure(connection);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public boolean isOpen() {
    return !isEnded && !context.isRollbackOnly();
  }

  /** Runs within {@link #executeStatement}; see {@link LostUpdateCheck#checkExecution}. */
  @Nullable AbsentRowCheck checkLostUpdates(
      String sql, StatementEffects effects, List<BoundStatement> executions) throws SQLException {
    return lostUpdates.checkExecution(getConnection(), sql, effects, executions);
  }

  /** Runs within {@link #executeStatement}; see {@link LostUpdateCheck#checkRoutineCall}. */
  void checkRoutineCall(
      String sql, Map<Integer, DriverCall> parameters, Map<String, DriverCall> settings)
      throws SQLException {
    lostUpdates.checkRoutineCall(getConnection(), sql, parameters, settings);
  }

  /**
   * Runs within {@link #executeStatement}. A setting spans the branch in autocommit mode, or if its
   * {@code name} is unknown, and so empty.
   */
  void recordSettingChange(String name, boolean isLocal) throws SQLException {
    if (name.equals(StatementEffects.SettingChange.CONSTRAINT_MODES)) {
      Objects.requireNonNull(owner).hasSetConstraints = true;
      return;
    }
    getSession().settings.recordSqlChange(name);
    if (name.equals(StatementEffects.SettingChange.CURRENT_DATABASE)) {
      return;
    }
    if (LocalSettings.maySelectOtherRows(name)) {
      lostUpdates.forgetRows(0);
    }
    if (owner != null && !owner.isAutoCommit && !name.isEmpty()) {
      owner.localSettings.recordChange(getSession().settings, name, isLocal);
    }
    if (!isLocal && !name.isEmpty()) {
      getSession().values.recordChange(name);
    }
  }

  /** The end of a failed branch has closed the driver's statements and results. */
  @Override
  public SQLException explainFailure(SQLException failure) {
    return isEnded && context.isRollbackOnly() ? createRollbackOnlyError(failure) : failure;
  }

  /** Fails the branch, because its caller may ignore the refusal. */
  SQLException refuse(String construct) {
    abortWithReason("a statement was refused in prepared mode");
    return SqlStates.createRefusal(construct);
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
      endBranch(/* isFailed= */ false);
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
    if (!getSession().isBegun()) {
      current.voteReadOnly();
      return;
    }
    verifyReadOnlyRoutines();
    Connection branchConnection = getConnection();
    database.guard.verifySession(() -> branchConnection);
    boolean isReadOnly =
        !hasWrite
            && database.dialect.tryEndReadOnlyBranch(branchConnection, getSession().routineNames);
    if (!isReadOnly) {
      prepareTransaction(current, branchConnection);
    }
    try {
      getSession().recordTransactionEnd();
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
          database.core.classifyFailure(failure) != FailureKind.CONNECTION && tryRollBack();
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
      throw createRollbackOnlyError(null);
    } else if (isEnded || (session == null && CallReceipts.forContext(context).isClosed())) {
      // The caller may have a receipt already, which no flag of this context can take back.
      context.markRollbackOnly("a statement after the end of a prepared branch");
      var unused = resource.client().abortTransactionAsync(context);
      throw SqlStates.createRefusal(
          "a statement of transaction %s after its response or its commit has started, because its branch is %s. Load all data first"
              .formatted(context, isPrepared ? "prepared" : "closed"));
    }
  }

  private SQLException createRollbackOnlyError(@Nullable SQLException cause) {
    return BranchErrors.createRollback(
        "transaction %s is rollback-only (%s)".formatted(context, context.getRollbackReason()),
        cause);
  }

  private void verifyBinding() throws SQLException {
    try {
      context.verifyBinding();
    } catch (QuorateException refusal) {
      failBranch("");
      throw new SQLNonTransientException(refusal.getMessage(), "25000", refusal);
    }
  }

  /** Borrows the connection at the first call. */
  private void prepareSession(Map<String, DriverCall> settings) throws SQLException {
    try {
      if (session == null) {
        database.guard.checkDurability(null);
        database.branchLimit.addBranch(context);
        isCounted = true;
        session = new BranchSession(database, resource.pool().getConnection());
        expiry =
            Timers.scheduleTask(
                context.getRemainingTime(), () -> abortWithReason("the transaction's timeout"));
        PooledConnections.changeAutoCommit(getConnection(), /* isAutoCommit= */ true);
      }
      getSession().settings.applySettings(settings);
    } catch (SQLException | RuntimeException failure) {
      failBranch("a branch got no connection with its settings");
      throw failure;
    }
  }

  /** Returns once the session has no other owner than {@code transaction}. */
  private void awaitSession(LocalTransaction transaction) throws SQLException {
    long remainingNanos = resource.options().lockWaitTimeout().toNanos();
    while (owner != null && !owner.equals(transaction)) {
      if (canInterrupt(owner)) {
        owner = null;
      } else if (Thread.currentThread().equals(owner.thread)) {
        throw refuse(
            "a second local transaction in a prepared branch while the first one of the same thread has written or locked, because they would share their locks. Commit the first one, or use its connection");
      } else if (remainingNanos <= 0) {
        failBranch("a local transaction timed out waiting for another one of its branch");
        throw BranchErrors.createConflict(
            "another local transaction of the prepared branch has stayed open for lockWaitTimeout. Commit it before waiting for a task that uses the database");
      } else {
        try {
          remainingNanos = sessionRelease.awaitNanos(remainingNanos);
        } catch (InterruptedException interruption) {
          failBranch("a thread was interrupted");
          Thread.currentThread().interrupt();
          throw BranchErrors.createRollback("the thread was interrupted", interruption);
        }
        checkOpen();
      }
    }
  }

  /** Returns whether {@code transaction} has nothing in the session that another could share. */
  private boolean canInterrupt(LocalTransaction transaction) {
    if (transaction.isImplicit) {
      if (!database.dialect.detectsWrites()) {
        return true;
      } else if (database.dialect.mayHaveWritten(getConnection(), hasSavepoint)) {
        return false;
      }
      transaction.access = Access.READ;
    }
    return transaction.access == Access.READ
        && !(transaction.hasFailedStatement && database.dialect.abortsOnFailure())
        && !database.dialect.protectsReads(transaction.isolation);
  }

  private void enterTransaction(LocalTransaction transaction, StatementEffects effects)
      throws SQLException {
    try {
      if (!getSession().tryRecordStatement(transaction.connection, effects)) {
        throw SqlStates.createRefusal(
            "reading the generated key or the diagnostics of a statement after another connection has used the prepared branch. Use getGeneratedKeys, or run both statements in one local transaction");
      }
      boolean hasFiredTriggers = false;
      if (mayHavePendingTriggers && needsTriggersBeforeSwitch(transaction)) {
        LocalSettings.fireDeferredTriggers(getConnection());
        // After a lock, its savepoints must stay, and a rollback makes the triggers pending again.
        mayHavePendingTriggers = transaction.access != Access.READ;
        hasFiredTriggers = !mayHavePendingTriggers;
      } else {
        checkSchemaChange(transaction.connection.getSettings());
      }
      if (getSession().values.switchUser(transaction.connection)) {
        lostUpdates.forgetRows(0);
      }
      prepareSession(transaction.connection.getSettings());
      hasFiredTriggers |= tryFireEarlierTriggers(transaction, effects);
      if (hasFiredTriggers || !transaction.equals(owner)) {
        startTransaction(transaction, effects);
        openTransactions.add(transaction);
        owner = transaction;
      }
      transaction.thread = Thread.currentThread();
      if (effects.access().mayWrite()) {
        database.guard.verifySession(this::getConnection);
      }
      if (effects.access() != Access.READ) {
        database.recoveredBranches.awaitBranches(getConnection());
      }
      if (!effects.readsDiagnostics()) {
        database.engineCheck.checkTables(getConnection(), effects.writtenTables());
      }
    } catch (SQLException | RuntimeException failure) {
      failBranch("a prepared branch could not run a statement");
      throw failure;
    }
  }

  /** Pending triggers need the values and the schema of the connection that has written. */
  private boolean needsTriggersBeforeSwitch(LocalTransaction transaction) {
    return (database.dialect.abortsOnFailure()
            && getSession().values.needsSwap(transaction.connection))
        || (mayRedirectTriggers(transaction.connection.getSettings())
            && !transaction.access.mayWrite()
            && !transaction.hasFailedStatement
            && !transaction.hasSetConstraints);
  }

  /** Precedes a {@code setSchema} that takes effect at once, because the driver is exposed. */
  private void fireTriggersBeforeSchemaChange(Map<String, DriverCall> settings)
      throws SQLException {
    try {
      if (owner == null) {
        LocalSettings.fireDeferredTriggers(getConnection());
        mayHavePendingTriggers = false;
      } else {
        checkSchemaChange(settings);
      }
    } catch (SQLException failure) {
      failBranch("a change of the schema failed with SQLSTATE " + failure.getSQLState());
      throw failure;
    }
  }

  /** PostgreSQL cannot fire the triggers of earlier local transactions without the owner's. */
  private void checkSchemaChange(Map<String, DriverCall> settings) throws SQLException {
    if (mayHavePendingTriggers
        && mayRedirectTriggers(settings)
        && LocalSettings.hasDeferrableTrigger(getConnection())) {
      throw SqlStates.createRefusal(
          "setSchema inside a local transaction, while an earlier one of its prepared branch may have pending deferred triggers, which would use the new schema. Call setSchema before the local transaction's first statement");
    }
  }

  /** Returns whether {@code settings} may change the tables that a deferred trigger finds. */
  private boolean mayRedirectTriggers(Map<String, DriverCall> settings) {
    return database.dialect.abortsOnFailure()
        && (mayHavePendingTriggers || (owner != null && owner.access.mayWrite()))
        && getSession().settings.mayChangeSchema(settings);
  }

  /**
   * Those of earlier local transactions must not get the settings of {@code transaction}. Returns
   * whether they have fired, and its savepoint must move behind their writes.
   */
  private boolean tryFireEarlierTriggers(LocalTransaction transaction, StatementEffects effects)
      throws SQLException {
    if (!mayHavePendingTriggers
        || transaction.isAutoCommit
        || transaction.access.mayWrite()
        || transaction.hasFailedStatement
        || transaction.hasSetConstraints
        || effects.settingChanges().stream().noneMatch(StatementEffects.SettingChange::isLocal)) {
      return false;
    }
    LocalSettings.fireDeferredTriggers(getConnection());
    // After a lock, its savepoints must stay, and a rollback makes the triggers pending again.
    mayHavePendingTriggers = transaction.access == Access.LOCK;
    return !mayHavePendingTriggers;
  }

  private void endLocalSettings(LocalTransaction transaction) throws SQLException {
    if (transaction.localSettings.isEmpty()) {
      return;
    }
    try {
      if (transaction.access.mayWrite()) {
        LocalSettings.fireDeferredTriggers(getConnection());
      }
      transaction.localSettings.restoreSettings();
    } catch (SQLException failure) {
      failBranch("a local commit failed with SQLSTATE " + failure.getSQLState());
      throw failure;
    }
  }

  private void startTransaction(LocalTransaction transaction, StatementEffects effects)
      throws SQLException {
    if (!getSession().isBegun()) {
      beginTransaction(transaction.isolation);
      hasSavepoint = false;
    } else if (transaction.isolation > isolation) {
      throw SqlStates.createRefusal(
          "a local transaction with a stricter isolation level than the first one of its prepared branch");
    } else if (!transaction.isAutoCommit
        || (database.dialect.abortsOnFailure() && !effects.access().mayWrite())) {
      // Any other statement is never rolled back alone, and keeps its predecessor's diagnostics.
      database.dialect.moveSavepoint(getConnection(), SAVEPOINT_NAME, hasSavepoint);
      hasSavepoint = true;
    }
    savepointSchemaState = getSession().settings.saveSchemaState();
  }

  private void beginTransaction(int firstIsolation) throws SQLException {
    if (registration == null) {
      registration = new Registration(resource, context);
    }
    Connection branchConnection = getConnection();
    isolation = firstIsolation;
    lostUpdates.setIsolation(isolation);
    BranchStart start =
        registration.createStart(
            isolation == database.defaultIsolation ? null : formatIsolation(isolation));
    transactionId = start.transactionId();
    boolean isIdentifiedFirst = database.dialect.losesLocksInCrash();
    if (isIdentifiedFirst) {
      database.guard.verifyConnection(branchConnection);
    }
    if (!getSession().beginTransaction(start)) {
      throw BranchErrors.createSecondExecutionRefusal(resource.handle().getName());
    }
    // A pooler chooses the server for each transaction.
    database.guard.verifyConnection(branchConnection);
  }

  private @Nullable Object runStatement(
      LocalTransaction transaction,
      StatementEffects effects,
      @Nullable Statement statement,
      Execution execution)
      throws SQLException {
    boolean isInTransactionMode = database.dialect.refusesWritesOnlyInTransaction();
    boolean isReadOnly =
        transaction.isReadOnly && !(transaction.isAutoCommit && isInTransactionMode);
    if (!(isReadOnly && transaction.isAutoCommit && statement != null)) {
      if (!effects.readsDiagnostics()) {
        verifyReadOnlyRoutines();
      } else if (effects.access() != Access.READ) {
        readOnlyWriteCount = -1; // The counters would include the writes of this statement.
      }
    }
    if (isReadOnly && effects.access() == Access.UNKNOWN && statement != null) {
      transaction.access = transaction.access.selectMax(Access.LOCK);
      transaction.ownAccess = transaction.ownAccess.selectMax(Access.LOCK);
      if (transaction.initialWriteCount < 0
          && !transaction.isAutoCommit
          && !effects.readsDiagnostics()) {
        transaction.initialWriteCount = database.dialect.countWrites(getConnection());
      }
      return transaction.isAutoCommit
          ? runReadOnlyInAutoCommit(effects, execution)
          : database.dialect.runReadOnly(getConnection(), execution);
    }
    transaction.access = transaction.access.selectMax(effects.access());
    transaction.ownAccess = transaction.ownAccess.selectMax(effects.ownAccess());
    transaction.routineNames.addAll(effects.routineNames());
    if (isReadOnly && effects.access() == Access.WRITE) {
      throw new SQLNonTransientException("A read-only local transaction cannot write", "25006");
    }
    hasWrite |= effects.access() == Access.WRITE;
    Object result =
        transaction.isAutoCommit && isInTransactionMode
            ? execution.runWithoutCursor(statement)
            : execution.runStatement();
    hasWrite |= statement != null && !(result instanceof ResultSet) && !Boolean.TRUE.equals(result);
    return result;
  }

  /**
   * Applies only to MySQL. The verification is deferred, because its query would break streaming,
   * and replace the warnings, {@code ROW_COUNT()} and {@code FOUND_ROWS()}.
   */
  private @Nullable Object runReadOnlyInAutoCommit(StatementEffects effects, Execution execution)
      throws SQLException {
    if (readOnlyWriteCount < 0 && !effects.readsDiagnostics() && !getSession().isExposed()) {
      readOnlyWriteCount = database.dialect.countWrites(getConnection());
    }
    return execution.runStatement();
  }

  /** Fails the branch if a routine has written since {@link #readOnlyWriteCount} was set. */
  private void verifyReadOnlyRoutines() throws SQLException {
    if (readOnlyWriteCount < 0) {
      return;
    }
    boolean hasWritten = database.dialect.countWrites(getConnection()) > readOnlyWriteCount;
    readOnlyWriteCount = -1;
    if (hasWritten) {
      failBranch("a routine has written on a read-only connection");
      throw new SQLNonTransientException(
          "A routine has written on a read-only connection, so the global transaction is rolled back",
          "25006");
    }
  }

  private void handleStatementFailure(
      LocalTransaction transaction, StatementEffects effects, Exception failure) {
    transaction.hasFailedStatement = true;
    transaction.hasPartialWrite |= effects.isCompound() && effects.access().mayWrite();
    if (failure instanceof SQLException sqlFailure && endsBranch(sqlFailure)) {
      failBranch("a statement failed with SQLSTATE " + sqlFailure.getSQLState());
    } else if (transaction.isAutoCommit && effects.access().mayWrite()) {
      failBranch("a write in autocommit mode failed");
    } else if (transaction.isAutoCommit && database.dialect.abortsOnFailure()) {
      try {
        rollBackTransaction(transaction);
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
    } else if (transaction.isAutoCommit) {
      releaseSession(transaction);
    }
  }

  private boolean endsBranch(SQLException failure) {
    FailureKind kind = database.core.classifyFailure(failure);
    return kind == FailureKind.CONNECTION
        || kind == FailureKind.LOCK_TIMEOUT
        || (kind == FailureKind.TRANSACTION_ROLLBACK && !"25P02".equals(failure.getSQLState()))
        || isEnded
        || database.dialect.hasTransactionEnded(getConnection());
  }

  private void checkCommit(LocalTransaction transaction) throws SQLException {
    if (transaction.hasFailedStatement && database.dialect.abortsOnFailure()) {
      Queries.executeSql(getConnection(), "SELECT 1");
    }
    if (transaction.initialWriteCount >= 0
        && database.dialect.countWrites(getConnection()) > transaction.initialWriteCount) {
      throw new SQLNonTransientException(
          "A routine has written in a read-only local transaction, which is rolled back", "25006");
    }
    if (transaction.hasPartialWrite) {
      throw BranchErrors.createRollback(
          "a failed batch, script or routine has aborted the local transaction, and no rollback to a savepoint covers it",
          null);
    }
  }

  /** Returns whether the rollback of {@code transaction} drops a write, or the attempt of one. */
  private boolean losesWrite(LocalTransaction transaction) throws SQLException {
    if (transaction.access == Access.WRITE || !transaction.equals(owner)) {
      return transaction.access.mayWrite();
    }
    boolean isUnknown = transaction.access == Access.UNKNOWN;
    if (!database.dialect.detectsWrites()) {
      return isUnknown && !transaction.isImplicit;
    } else if (isUnknown || getSession().isExposed()) {
      return findOwnWrite().orElse(true);
    }
    // A view or an operator can write. The server cannot tell that from a row lock.
    return transaction.access == Access.READ
        && !transaction.hasFailedStatement
        && findOwnWrite().orElse(false);
  }

  /**
   * Precedes the owner's rollback, which it may perform. The first local transaction can have left
   * savepoints open, whose writes {@link PreparedDialect#findWrite} reports too.
   */
  private Optional<Boolean> findOwnWrite() throws SQLException {
    Optional<Boolean> mayHaveWritten = database.dialect.findWrite(getConnection(), hasSavepoint);
    return hasSavepoint && mayHaveWritten.orElse(false)
        ? Optional.of(database.dialect.rollBackWrites(getConnection(), SAVEPOINT_NAME))
        : mayHaveWritten;
  }

  /** Returns whether a positive {@link #losesWrite} holds only if one of its routines can write. */
  private boolean dependsOnRoutines(LocalTransaction transaction) {
    return transaction.equals(owner)
        && !transaction.ownAccess.mayWrite()
        && !getSession().isExposed()
        && (!database.dialect.detectsWrites()
            || transaction.ownAccess == Access.LOCK
            || transaction.hasFailedStatement);
  }

  private void recordCommit(LocalTransaction transaction) {
    if (transaction.access.mayWrite()) {
      OpenBranches.recordLocalCommit(context);
      mayHavePendingTriggers |= transaction.localSettings.isEmpty();
    }
    releaseSession(transaction);
  }

  private void releaseSession(LocalTransaction transaction) {
    if (transaction.localSettings.maySelectOtherRows()) {
      lostUpdates.forgetRows(0);
    }
    openTransactions.remove(transaction);
    if (transaction.equals(owner)) {
      owner = null;
      sessionRelease.signalAll();
    }
  }

  /** Does nothing once the branch has ended. {@code reason} has no row values. */
  private void failBranch(String reason) {
    if (!isEnded) {
      context.markRollbackOnly(reason);
      endBranch(/* isFailed= */ true);
      if (registration != null) {
        registration.voteFailed();
      }
    }
  }

  private void endBranch(boolean isFailed) {
    isEnded = true;
    sessionRelease.signalAll();
    if (expiry != null) {
      expiry.cancel(/* mayInterruptIfRunning= */ false);
    }
    try {
      if (session != null) {
        session.closeSession(isFailed);
      }
    } catch (SQLException | RuntimeException failure) {
      LOGGER.debug("Returning the connection of transaction {} failed", context, failure);
    } finally {
      if (isCounted) {
        database.branchLimit.removeBranch();
      }
    }
  }

  private boolean tryRollBack() {
    try {
      getSession().rollBackTransaction();
      return true;
    } catch (SQLException failure) {
      return false;
    }
  }

  private BranchSession getSession() {
    return Objects.requireNonNull(session);
  }

  private Connection getConnection() {
    return getSession().connection;
  }

  private static String formatIsolation(int level) {
    return switch (level) {
      case Connection.TRANSACTION_SERIALIZABLE -> "SERIALIZABLE";
      case Connection.TRANSACTION_REPEATABLE_READ -> "REPEATABLE READ";
      default -> "READ COMMITTED";
    };
  }
}
