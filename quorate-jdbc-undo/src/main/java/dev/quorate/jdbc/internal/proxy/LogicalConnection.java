package dev.quorate.jdbc.internal.proxy;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.RowKey;
import dev.quorate.jdbc.internal.core.EventRow;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Direct;
import dev.quorate.jdbc.internal.sql.SavepointCommand;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.StatementParser;
import dev.quorate.jdbc.internal.sql.TransactionControl;
import dev.quorate.jdbc.internal.transaction.DeclarationStep;
import dev.quorate.jdbc.internal.transaction.LocalTransaction;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The state behind a {@link ConnectionHandle}. It borrows a physical connection only when it must.
 */
public final class LogicalConnection {
  private final Participant participant;
  private final SessionHolder holder;
  private @Nullable LocalTransaction transaction;
  private @Nullable MysqlCommandRunner mysqlCommandRunner;
  private boolean isAutoCommit;

  /** Whether BEGIN has suspended autocommit mode for one transaction. */
  private boolean resumesAutoCommit;

  /** Whether that transaction ends with the current call. */
  private boolean isImplicitTransaction;

  private boolean hasUsedTables;

  /** Empty unless the first of these savepoints has begun the transaction, as it can in SQLite. */
  private final List<String> savepointNames = new ArrayList<>(0);

  /** The global transaction in which the open local one began, if that is known. */
  private @Nullable TransactionContext enclosingContext = TransactionContext.getCurrent();

  private boolean hasWriteOutsideContext;
  private boolean isReadOnly;
  private int savepointCount;

  /** The last statement's row count, if it has left no session to hold it. */
  private @Nullable Long detachedRowCount;

  /** That of the last query, whose number of rows {@code FOUND_ROWS()} returns. */
  private @Nullable RecordedRead lastQueryRead;

  /** Null unless an import is active, during which the driver blocks a rollback. */
  private @Nullable SqlAction copyCancellation;

  private volatile boolean isClosed;

  static {
    ShardingSpherePropagation.registerTransmittee();
  }

  private LogicalConnection(Participant participant) {
    this.participant = participant;
    holder =
        new SessionHolder(participant, () -> isReadOnly && (isAutoCommit || resumesAutoCommit));
    isAutoCommit = participant.poolDefaults().isAutoCommit();
    isReadOnly = participant.poolDefaults().isReadOnly();
  }

  public static QuorateConnection openConnection(Participant participant) {
    return new ConnectionHandle(new LogicalConnection(participant));
  }

  Participant getParticipant() {
    return participant;
  }

  SessionHolder getHolder() {
    return holder;
  }

  MysqlCommandRunner getMysqlCommandRunner() {
    if (mysqlCommandRunner == null) {
      mysqlCommandRunner = new MysqlCommandRunner(this);
    }
    return mysqlCommandRunner;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  boolean isAutoCommit() {
    return isAutoCommit;
  }

  /** Returns whether each statement sees its own snapshot, so earlier reads promise nothing. */
  boolean isReadCommitted() {
    // SQLite is serializable at every level.
    return holder.getIsolationLevel() <= Connection.TRANSACTION_READ_COMMITTED
        && participant.sessions().getDialect().getSingleWriter().isEmpty();
  }

  /**
   * Returns whether the next write sees the latest committed rows, as on any connection of the
   * pool, and no later statement must see the same state.
   */
  boolean writesLatestRows() {
    return !isReadOnly
        && (isAutoCommit
            || isReadCommitted()
            || (participant.sessions().getDialect().locksBeyondSnapshot()
                && holder.getIsolationLevel() != Connection.TRANSACTION_SERIALIZABLE))
        && !holder.isSessionModified()
        && !participant.hasSqlSetIsolation().get();
  }

  /** Returns whether any connection of the pool would run the next write as this one does. */
  boolean isInterchangeable() {
    Session session = holder.findSession();
    return !isReadOnly
        && (isReadCommitted()
            || (participant.sessions().getDialect().locksBeyondSnapshot()
                && (session == null || !session.isInTransaction())))
        && !holder.isSessionModified()
        && !participant.hasSqlSetIsolation().get()
        && getTransaction().isReadOnly()
        && getTransaction().getLog().isRecording();
  }

  void recordRowCount(long rowCount) {
    Session session = holder.findSession();
    detachedRowCount = session == null ? rowCount : null;
    if (session != null) {
      session.getDiagnostics().recordRowCount(rowCount);
    }
  }

  void recordQuery(@Nullable RecordedRead read) {
    lastQueryRead = read;
  }

  /** Precedes a call of {@code FOUND_ROWS()}, whose value the last query's keys must cover. */
  void checkFoundRowCount() throws SQLException {
    if (lastQueryRead != null && lastQueryRead.omitsUnreadRows()) {
      throw recordRefusal(
          SqlErrors.createRefusal(
              "FOUND_ROWS() after a join whose result was not read to its end; read all of it, or use SQL_CALC_FOUND_ROWS"));
    }
  }

  /** Precedes each statement, and returns it with the {@code ROW_COUNT()} that no session holds. */
  String substituteDetachedRowCount(String sql) throws SQLException {
    Long rowCount = detachedRowCount;
    detachedRowCount = null;
    Dialect dialect = participant.sessions().getDialect();
    return rowCount == null || !dialect.hasDiagnosticsArea()
        ? sql
        : DiagnosticCalls.substituteValue(
            sql, dialect.getSyntax(), DiagnosticCalls.ROW_COUNT, rowCount);
  }

  @Nullable LocalTransaction findManualTransaction() {
    return isAutoCommit ? null : transaction;
  }

  LocalTransaction getTransaction() {
    if (transaction == null) {
      transaction = new LocalTransaction(participant, holder);
    }
    return transaction;
  }

  /** Runs {@code step} in the open transaction, or in one of its own in autocommit mode. */
  void runStep(Step step) throws SQLException {
    runUncommittedStep(step, isAutoCommit);
    if (isAutoCommit) {
      commit();
    }
  }

  void runUncommittedStep(Step step, boolean precedesCommit) throws SQLException {
    hasUsedTables |= !(step instanceof DirectStep);
    hasWriteOutsideContext |=
        enclosingContext != null
            && step.getAccess() == Step.Access.WRITE
            && !isCurrent(enclosingContext);
    try {
      getTransaction().runStep(step, precedesCommit);
    } catch (ReplanException failure) {
      throw failure; // The next attempt continues the transaction.
    } catch (SQLException | RuntimeException failure) {
      endAutoCommitAfterFailure(failure);
      throw failure;
    }
  }

  /** Adds {@code row} to the open transaction, or commits it by itself in autocommit mode. */
  void addEvent(EventRow row) throws SQLException {
    checkOpen();
    hasUsedTables = true;
    hasWriteOutsideContext |= enclosingContext != null && !isCurrent(enclosingContext);
    try {
      getTransaction().addEvent(row);
    } catch (SQLException | RuntimeException failure) {
      endAutoCommitAfterFailure(failure);
      throw failure;
    }
    if (isAutoCommit) {
      commit();
    }
  }

  /** Does what a statement of {@code kind} would do. */
  void applyControl(TransactionControl.Kind kind) throws SQLException {
    switch (kind) {
      case BEGIN -> {
        if (hasUsedTables && participant.sessions().getDialect().canProcedureCommitCaller()) {
          commit(); // As MariaDB and MySQL do.
        }
        isImplicitTransaction = false;
        resumesAutoCommit |= isAutoCommit;
        isAutoCommit = false;
      }
      case COMMIT -> commit();
      case ROLLBACK -> rollback();
      case ENABLE_AUTOCOMMIT -> setAutoCommit(true);
      case DISABLE_AUTOCOMMIT -> setAutoCommit(false);
      case SAVEPOINT, OTHER -> throw new IllegalArgumentException("kind is " + kind);
    }
  }

  /**
   * In autocommit mode, begins the transaction that PostgreSQL gives the statements of one call.
   */
  void beginImplicitTransaction() throws SQLException {
    if (isAutoCommit && participant.sessions().getDialect().runsScriptAtomically()) {
      applyControl(TransactionControl.Kind.BEGIN);
      isImplicitTransaction = true;
    }
  }

  boolean isInImplicitTransaction() {
    return isImplicitTransaction;
  }

  /** Does nothing if that transaction has ended, or if BEGIN has made it explicit. */
  void endImplicitTransaction(TransactionControl.Kind kind) throws SQLException {
    if (isImplicitTransaction) {
      applyControl(kind);
    }
  }

  /**
   * Follows a statement before which the server has committed, and so ended the effect of BEGIN.
   */
  void recordImplicitCommit() throws SQLException {
    if (resumesAutoCommit) {
      commit();
    }
  }

  /**
   * Runs the savepoint statement of {@code runner}, which may begin or commit a transaction of
   * SQLite.
   */
  StatementRouter.Execution runSavepointCommand(DirectRunner runner) throws SQLException {
    if (transaction != null) {
      transaction.getEvents().checkEmpty("a savepoint command as SQL text");
    }
    Dialect dialect = participant.sessions().getDialect();
    if (dialect.getSingleWriter().isEmpty() || (!isAutoCommit && savepointNames.isEmpty())) {
      return runner.runCommand(Direct.Kind.SESSION);
    }
    SavepointCommand command =
        SavepointCommand.parseCommand(runner.commands().get(0).sql(), dialect.getSyntax());
    String name = command.name();
    boolean isCreation = command.isCreation();
    if (isCreation) {
      applyControl(TransactionControl.Kind.BEGIN);
    }
    StatementRouter.Execution execution;
    try {
      execution = runner.runCommand(Direct.Kind.SESSION);
    } catch (SQLException failure) {
      if (savepointNames.isEmpty()) {
        rollback();
      }
      throw failure;
    }
    if (isCreation) {
      savepointNames.add(name);
    } else if (savepointNames.contains(name)) {
      int keptCount = savepointNames.lastIndexOf(name) + (command.isRelease() ? 0 : 1);
      savepointNames.subList(keptCount, savepointNames.size()).clear();
      if (keptCount == 0) {
        commit();
      }
    }
    return execution;
  }

  /** Aborts the transaction of a statement that is given up, and returns {@code failure}. */
  SQLException abortTransaction(SQLException failure) {
    getTransaction().abort(failure);
    endAutoCommitAfterFailure(failure);
    return failure;
  }

  /** Accounts for a statement that failed before it could run, and returns {@code refusal}. */
  SQLException recordRefusal(SQLException refusal) {
    if (refusal instanceof ReplanException) {
      return refusal;
    }
    try {
      participant.sessions().recordFailure(refusal);
      getTransaction().recordRefusedWrite();
    } catch (SQLException contextFailure) {
      refusal.addSuppressed(contextFailure);
    }
    endAutoCommitAfterFailure(refusal);
    return refusal;
  }

  /** Returns the physical connection for {@code unwrap}, and keeps it until this one closes. */
  Connection exposePhysicalConnection() throws SQLException {
    runPostponedDebit();
    holder.prepareIsolationChange();
    holder.markSessionModified();
    return beginPhysicalUse("its connection was unwrapped");
  }

  /** BEGIN suspends autocommit mode without changing what the application has set. */
  boolean reportsAutoCommit() {
    return isAutoCommit || resumesAutoCommit;
  }

  Savepoint setSavepoint(@Nullable String name) throws SQLException {
    return getManualTransaction("setSavepoint").setSavepoint(++savepointCount, name);
  }

  void changeNamespace(ConnectionSetting.Setter setter) throws SQLException {
    runPostponedDebit();
    setter.applyTo(holder.getSession().getConnection());
    holder.markSessionModified();
    if (transaction != null && holder.getSession().isInTransaction()) {
      transaction.getLog().discardSteps("it changed the default schema");
    }
  }

  void applySetting(ConnectionSetting setting) throws SQLException {
    runPostponedDebit();
    holder.applySetting(setting.name(), setting);
  }

  void setReadOnly(boolean isEnabled) throws SQLException {
    applySetting(ConnectionSetting.createReadOnly(isEnabled, participant.poolDefaults()));
    isReadOnly = isEnabled;
  }

  void setIsolationLevel(int level) throws SQLException {
    applySetting(ConnectionSetting.createIsolationLevel(level, participant.poolDefaults()));
    if (holder.recordIsolationLevel(level)) {
      getTransaction().getLog().discardSteps("it changed the isolation level");
    }
  }

  int getIsolationLevel() throws SQLException {
    // A caller would restore the level that another client has left on a pooler's server session.
    return participant.hasSqlSetIsolation().get()
            && (holder.isSessionModified() || !participant.poolDefaults().hasPooler())
        ? readIsolationLevel()
        : holder.getIsolationLevel();
  }

  /** No pool resets a level that SQL has set. */
  private int readIsolationLevel() throws SQLException {
    Session session = holder.getSession();
    session.getDiagnostics().recordInternalQuery();
    int level = session.getConnectionForSettings().getTransactionIsolation();
    if (!holder.isSessionModified()) {
      // The application relies on this level, also on the physical connection after a wait.
      ConnectionSetting setting =
          ConnectionSetting.createIsolationLevel(level, participant.poolDefaults());
      holder.recordSetting(setting.name(), setting);
      holder.recordIsolationLevel(level);
    }
    return level;
  }

  private void runPostponedDebit() throws SQLException {
    if (transaction != null) {
      transaction.runPostponedDebit();
    }
  }

  void lockRows(Collection<RowKey> rowKeys) throws SQLException {
    if (TransactionContext.getCurrent() == null) {
      return;
    }
    List<DeclarationStep.Row> rows = new ArrayList<>(rowKeys.size());
    for (RowKey rowKey : rowKeys) {
      rows.add(
          new DeclarationStep.Row(
              StatementParser.parseTableName(
                  rowKey.table(), participant.sessions().getDialect().getSyntax()),
              rowKey.keyValues()));
    }
    holder.resolveNamespace(true);
    runStep(new DeclarationStep(holder.getNamespace(), rows));
  }

  /** Returns the physical connection for calls that the wrapper cannot see, and so not replay. */
  Connection beginPhysicalUse(String reason) throws SQLException {
    Session session = holder.getSession();
    if (!isAutoCommit) {
      session.beginRead();
      getTransaction().getLog().discardSteps(reason);
    }
    return session.getConnection();
  }

  LocalTransaction getManualTransaction(String methodName) throws SQLException {
    if (isAutoCommit) {
      throw new SQLException(methodName + " is not possible in autocommit mode", "25000");
    }
    return getTransaction();
  }

  void setAutoCommit(boolean isEnabled) throws SQLException {
    if (isEnabled && resumesAutoCommit) {
      return; // The mode does not change, so the transaction of BEGIN stays open.
    } else if (isEnabled) {
      commit();
    } else if (isAutoCommit) {
      enclosingContext = TransactionContext.getCurrent();
    }
    isAutoCommit = isEnabled;
    resumesAutoCommit = false;
  }

  private @Nullable LocalTransaction detachTransaction() {
    LocalTransaction ending = transaction;
    transaction = null;
    enclosingContext = null;
    hasWriteOutsideContext = false;
    hasUsedTables = false;
    isImplicitTransaction = false;
    savepointNames.clear();
    isAutoCommit |= resumesAutoCommit;
    resumesAutoCommit = false;
    return ending;
  }

  private static boolean isCurrent(TransactionContext context) {
    TransactionContext current = TransactionContext.getCurrent();
    return current != null && current.hasSameTransaction(context);
  }

  void commit() throws SQLException {
    // An ORM may have flushed the global transaction's changes while that was suspended.
    if (hasWriteOutsideContext && enclosingContext != null && isCurrent(enclosingContext)) {
      enclosingContext.markRollbackOnly();
      rollback();
      throw SqlErrors.createRefusal(
          "a local transaction that wrote while its global transaction was suspended; use another local transaction for that write");
    }
    LocalTransaction ending = detachTransaction();
    if (ending != null) {
      ending.commit();
    }
  }

  void setCopyCancellation(@Nullable SqlAction cancellation) {
    copyCancellation = cancellation;
  }

  void rollback() throws SQLException {
    SqlAction cancellation = copyCancellation;
    copyCancellation = null;
    LocalTransaction ending = detachTransaction();
    try {
      if (cancellation != null) {
        cancellation.runAction();
      }
    } finally {
      if (ending != null) {
        ending.rollback();
      }
    }
  }

  private void endAutoCommitAfterFailure(Exception failure) {
    try {
      if (isAutoCommit) {
        rollback();
      }
    } catch (SQLException rollbackFailure) {
      failure.addSuppressed(rollbackFailure);
    }
  }

  boolean isValid(int timeoutSeconds) {
    try {
      return holder.getSession().getConnectionForSettings().isValid(timeoutSeconds);
    } catch (SQLException unreachable) {
      return false;
    }
  }

  /** Called by another thread. The owner's next call fails, and its close ends the branch. */
  void abort(Executor executor) throws SQLException {
    isClosed = true;
    Session session = holder.findSession();
    if (session != null) {
      session.getConnectionForSettings().abort(executor);
    }
  }

  void close() throws SQLException {
    isClosed = true;
    holder.recordClose();
    try {
      rollback();
    } finally {
      holder.releaseSession();
    }
  }

  void checkOpen() throws SQLException {
    if (isClosed) {
      throw JdbcWrapper.createClosedError("connection");
    }
  }
}
