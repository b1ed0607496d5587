package dev.quorate.jdbc.internal.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.core.ConnectionLease;
import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.core.ResultReader;
import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SingleWriter;
import dev.quorate.jdbc.internal.dialect.SqlExecutor;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.UndoCommit;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.sql.Subqueries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One borrowed connection and its database transaction. One thread at a time uses it. */
public final class Session implements CoreSession, SqlExecutor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);
  private static final Pattern SAVEPOINT_COMMAND =
      Pattern.compile("(?i)\\s*(?:SAVEPOINT|RELEASE|ROLLBACK)\\b");

  private enum State {
    IDLE,
    READING,
    WRITING
  }

  /** Reads the results of an executed statement, and closes those that it opens. */
  @FunctionalInterface
  public interface StatementReader<T extends @Nullable Object> {
    T readResults(Statement statement, int updateCount) throws SQLException;
  }

  private final Connection connection;
  private final Dialect dialect;
  private final @Nullable SingleWriter singleWriter;
  private final @Nullable TransactionMarker marker;
  private final StatementSender sender;
  private final IdleTimeout idleTimeout;
  private final Diagnostics diagnostics;
  private final WriteCounter writeCounter = new WriteCounter(this);
  private final Duration phaseTwoIdleTimeout;
  private final WrittenTables writtenTables;
  private final DefinitionLocks definitionLocks;
  private final Map<String, Dialect.SessionReset> resets = new LinkedHashMap<>();
  private final boolean isPoolAutoCommit;
  private final ReturnedNamespace returnedNamespace;
  private @Nullable String retainedNamespace;
  private @Nullable ConnectionLease lease;
  private boolean commitsByAutoCommit;
  private boolean needsExplicitCommit;
  private boolean isAutoCommit;

  /** Whether SQL has left autocommit mode, which the pool and the driver may still assume. */
  private boolean hasBegunWithSql;

  private State state = State.IDLE;
  private @Nullable Object transactionToken;

  /** Unless empty, they begin each transaction while the driver stays in autocommit mode. */
  private List<String> beginStatements = List.of();

  private @Nullable SqlBuilder deferredWrite;
  private @Nullable TableMetadata typedTable;
  private boolean hasApplicationSnapshot;
  private boolean hasEarlySnapshot;
  private boolean hasScheduledIsolationQuery;
  private boolean isReadOnlyFlagSuspended;
  private SessionSupplier owner = () -> this;

  Session(
      Connection connection,
      ConnectionLease lease,
      Dialect dialect,
      @Nullable StatementCache statementCache,
      @Nullable ServerStatements serverStatements,
      ReturnedNamespace returnedNamespace,
      Duration phaseTwoIdleTimeout)
      throws SQLException {
    this.connection = connection;
    this.lease = lease;
    this.returnedNamespace = returnedNamespace;
    this.dialect = dialect;
    this.singleWriter = dialect.getSingleWriter().orElse(null);
    this.phaseTwoIdleTimeout = phaseTwoIdleTimeout;
    String markerVariable = dialect.getTransactionMarkerVariable();
    marker = markerVariable == null ? null : new TransactionMarker(connection, markerVariable);
    idleTimeout = new IdleTimeout(this, dialect);
    diagnostics = new Diagnostics(dialect);
    sender =
        new StatementSender(connection, statementCache, serverStatements, idleTimeout, diagnostics);
    writtenTables = new WrittenTables(this, dialect);
    definitionLocks = new DefinitionLocks(this, sender, dialect.getDefinitionProbes());
    isPoolAutoCommit = connection.getAutoCommit();
    isAutoCommit = isPoolAutoCommit;
    commitsByAutoCommit = isPoolAutoCommit;
  }

  public Dialect getDialect() {
    return dialect;
  }

  /** Returns the tables that the open transaction has written and not yet verified. */
  public WrittenTables getWrittenTables() {
    return writtenTables;
  }

  public WriteCounter getWriteCounter() {
    return writeCounter;
  }

  /** Sends {@code query} ahead of the next statement; see {@link LeadingStatements}. */
  public void addLeadingQuery(SqlBuilder query, LeadingStatements.RowConsumer consumer)
      throws SQLException {
    if (!definitionLocks.canCheckInWrite()) {
      definitionLocks.runScheduledCheck();
    }
    boolean isLocking = query.getText().endsWith(dialect.getLockingClause(null));
    addLeadingStatement(
        new LeadingStatements.Entry(
            sender.applyCodeGuard(query),
            isLocking ? writeCounter.countCommand(consumer) : consumer));
  }

  /**
   * Passes the isolation level of PostgreSQL's open transaction to {@code consumer}, in the round
   * trip of the next statement. Only the first call of a transaction has an effect.
   */
  public void scheduleIsolationQuery(Consumer<String> consumer) {
    if (isInTransaction() && !hasScheduledIsolationQuery) {
      hasScheduledIsolationQuery = true;
      addLeadingStatement(
          new LeadingStatements.Entry(
              new SqlBuilder("SHOW transaction_isolation"), // Unlike SELECT, it takes no snapshot.
              rows -> consumer.accept(rows.next() ? String.valueOf(rows.getString(1)) : "")));
    }
  }

  void addLeadingStatement(LeadingStatements.Entry entry) {
    sender.addLeadingStatement(entry);
  }

  /**
   * Returns statements without parameters that the caller must send ahead of {@code sql}. With
   * {@code hasDriverPrefix}, the driver may prefix it with a timeout or a limit of rows.
   */
  public LeadingStatements takeLeadingStatements(String sql, boolean hasDriverPrefix)
      throws SQLException {
    separateSavepointCommand(sql);
    return sender.takeLeadingStatements(hasDriverPrefix ? null : sql, /* bindsParameters= */ false);
  }

  /** Returns the namespace if it is known to be that of the connection's last return. */
  public @Nullable String findReturnedNamespace() {
    return returnedNamespace.findNamespace();
  }

  /** Precedes {@link #close} if the session certainly has {@code namespace} and valid settings. */
  public void retainNamespace(String namespace) {
    retainedNamespace = namespace;
  }

  /** See {@link ExpectedNamespace}. */
  public void expectNamespace(String namespace, Consumer<Boolean> listener) {
    sender.setExpectedNamespace(
        new ExpectedNamespace(
            dialect, requireNonNull(dialect.getNamespaceChecks()), namespace, listener));
  }

  public void cancelExpectedNamespace() {
    sender.setExpectedNamespace(null);
  }

  /** Makes {@code guard} check each further statement that may contain the application's SQL. */
  public void setCodeGuard(@Nullable CodeGuard guard) {
    sender.setCodeGuard(guard);
  }

  /**
   * Declares that further statements use only {@code table}, and bind each value with its column's
   * type, so that they mean the same if the server prepares them. Null ends that.
   */
  public void setTypedTable(@Nullable TableMetadata table) {
    typedTable = table;
  }

  public boolean hasCodeGuard() {
    return sender.getCodeGuard() != null;
  }

  /** Returns what the caller must send instead of {@code sql}, after the leading statements. */
  public String applyCodeGuard(String sql) {
    return sender.applyCodeGuard(sql);
  }

  /** Returns whether the guard checks each plan of the batch {@code writes}. */
  public boolean checksEachEntry(List<SqlBuilder> writes) {
    return sender.findCheckedText(writes) != null;
  }

  /** Returns a {@link NewCodeException} if the guard has caused {@code failure}. */
  public SQLException translateGuardFailure(SQLException failure) {
    return sender.translateGuardFailure(failure);
  }

  public Diagnostics getDiagnostics() {
    return diagnostics;
  }

  public DefinitionLocks getDefinitionLocks() {
    return definitionLocks;
  }

  /** Returns the connection, in autocommit mode unless a transaction is open. */
  @Override
  public Connection getConnection() throws SQLException {
    restoreIdleMode();
    sender.sendLeadingStatements();
    return connection;
  }

  public void setOwner(SessionSupplier owner) {
    this.owner = owner;
  }

  /**
   * Runs {@code query}, which must not depend on the namespace. In an open transaction of MySQL it
   * would take the snapshot, so that reads after a later lock would miss the last holder's writes.
   */
  public <T> T readDefinitions(CatalogReader.CatalogQuery<T> query) throws SQLException {
    CatalogReader reader = dialect.locksBeyondSnapshot() ? owner.findOutsideReader() : null;
    return reader == null ? query.runQuery(getConnection()) : reader.readCatalog(query);
  }

  /** Returns the connection for a call that runs no statement. */
  @Override
  public Connection getConnectionForSettings() {
    return connection;
  }

  /** Returns the same object until the database transaction ends. */
  public Object getTransactionToken() {
    if (transactionToken == null) {
      transactionToken = new Object();
    }
    return transactionToken;
  }

  public boolean isInTransaction() {
    return state != State.IDLE;
  }

  @Override
  public boolean mayHaveOldSnapshot() throws SQLException {
    return singleWriter != null
        ? state == State.READING
        : isInTransaction()
            && (owner.isIsolationUncertain()
                || connection.getTransactionIsolation() > Connection.TRANSACTION_READ_COMMITTED);
  }

  /** Returns whether a query of the wrapper has taken InnoDB's snapshot before the application. */
  public boolean hasEarlySnapshot() {
    return hasEarlySnapshot;
  }

  /** Precedes a query of the application that takes the snapshot, unless there is one. */
  public void recordApplicationSnapshot() {
    hasApplicationSnapshot = true;
  }

  public boolean isWriting() {
    return state == State.WRITING;
  }

  /** Gives each write transaction the settings of phase two that can be local to it. */
  public void configureForPhaseTwo(Duration lockTimeout) {
    commitsByAutoCommit = false; // That saves MySQL a round trip in each transaction.
    beginStatements = dialect.listPhaseTwoBeginStatements(lockTimeout);
    idleTimeout.setConstantTimeout(phaseTwoIdleTimeout);
    setStandbyRequired(true);
  }

  /** Makes a commit fail if its wait for a synchronous standby is cancelled. */
  public void setStandbyRequired(boolean isRequired) {
    sender.setStandbyRequired(
        isRequired && dialect.getConstraintControl() == ConstraintControl.POSTGRESQL);
  }

  /** Lets the server end write transactions that are idle for {@code timeout}; null for never. */
  public void setIdleTimeout(@Nullable Duration timeout) {
    idleTimeout.setTimeout(timeout);
  }

  IdleTimeout getIdleTimeout() {
    return idleTimeout;
  }

  PreparedProbes getPreparedProbes() throws SQLException {
    return PreparedProbes.forConnection(connection.unwrap(Connection.class));
  }

  boolean commitsByAutoCommit() {
    return commitsByAutoCommit && (hasBegunWithSql || !needsExplicitCommit);
  }

  /**
   * Follows SQL that may be SET TRANSACTION, whose effect MySQL ends only with a COMMIT statement.
   */
  public void requireExplicitCommit() {
    needsExplicitCommit = true;
  }

  /** Begins a transaction by {@code sql}, which leaves autocommit mode in the driver's stead. */
  public void beginWithSql(String sql) throws SQLException {
    setAutoCommit(true);
    state = State.READING;
    hasBegunWithSql = true;
    try {
      executeSql(sql);
    } catch (SQLException failure) {
      try {
        rollback(); // The server's mode is unknown.
      } catch (SQLException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
      throw failure;
    }
  }

  /** Begins a transaction unless one is open. */
  public void beginRead() throws SQLException {
    if (state == State.IDLE) {
      if (singleWriter == null) {
        suspendIgnoredReadOnlyFlag();
        setAutoCommit(!beginStatements.isEmpty());
        if (marker != null) {
          marker.setNewValue(owner.findSelectedNamespace());
        }
        beginStatements.forEach(
            sql -> addLeadingStatement(new LeadingStatements.Entry(new SqlBuilder(sql), null)));
      } else {
        executeUpdate(new SqlBuilder("BEGIN"));
      }
      state = State.READING;
    }
  }

  /**
   * Begins a write transaction, or continues the open transaction as one. Writers of a
   * single-writer database queue in memory, because its own busy handler polls with sleeps.
   *
   * @return false if the open transaction cannot write and must be repeated from its start
   */
  public boolean beginWrite(Duration timeout) throws SQLException {
    if (singleWriter == null || state == State.WRITING) {
      beginRead();
      state = State.WRITING;
      idleTimeout.scheduleSetting();
      return true;
    }
    sender.setInSqlTransaction(true);
    try {
      if (SingleWriterTransactions.beginWrite(this, singleWriter, timeout)) {
        state = State.WRITING;
      }
    } finally {
      sender.setInSqlTransaction(isWriting());
    }
    return isWriting();
  }

  /** Returns how the undo insert can commit, after which {@link #commit} sends nothing. */
  public UndoCommit getUndoCommit() {
    if (marker != null || (!dialect.canCommitWithUndo() && !hasBegunWithSql)) {
      return UndoCommit.NONE;
    }
    return commitsByAutoCommit() ? UndoCommit.ENABLE_AUTOCOMMIT : UndoCommit.COMMIT;
  }

  /** Follows a successful undo insert, which has committed as {@link #getUndoCommit} says. */
  public void recordUndoInsert() {
    hasBegunWithSql = false;
  }

  /** Leaves {@code write} to the undo insert, which must be the transaction's next statement. */
  public void deferWrite(SqlBuilder write) throws SQLException {
    sender.verifyNamespace(); // A commit that has begun cannot be planned again.
    deferredWrite = write;
  }

  /** Returns and forgets the write that {@link #deferWrite} has left, if any. */
  public @Nullable SqlBuilder takeDeferredWrite() {
    SqlBuilder write = deferredWrite;
    deferredWrite = null;
    return write;
  }

  /** Commits the open transaction, if any. After a failure the caller must roll back. */
  public void commit() throws SQLException {
    if (deferredWrite != null) {
      throw new IllegalStateException("No undo insert has run " + deferredWrite.getText());
    } else if (state == State.IDLE) {
      return;
    } else if (sender.hasLeadingStatements()) {
      executeSql(dialect.canCommitWithUndo() ? "COMMIT" : "SELECT 1");
    }
    verifyMarker();
    if (singleWriter != null) {
      executeUpdate(new SqlBuilder("COMMIT"));
    } else if (hasBegunWithSql) {
      executeSql(requireNonNull(dialect.getDefinitionProbes()).getCommitSql());
    } else if (marker != null) {
      // Connector/J's commit() and rollback() can move the connection to another session,
      // and its setAutoCommit(true) can reconnect silently and then commit nothing.
      Queries.executeSql(connection, "COMMIT");
    } else if (commitsByAutoCommit()) {
      // Restoring the pool's mode commits, which saves MySQL a round trip.
      setAutoCommit(true);
    } else {
      setAutoCommit(false);
      connection.commit();
    }
    sender.checkStandbyWait();
    endTransaction();
  }

  /** Rolls back the open transaction, if any. After a failure the caller must close the session. */
  public void rollback() throws SQLException {
    if (state == State.IDLE) {
      return;
    }
    try {
      if (singleWriter != null) {
        SingleWriterTransactions.rollBackTransaction(this);
      } else if (marker != null) {
        // The rollback would miss a session that the driver has left open, as for a replica.
        verifyMarker();
        Queries.executeSql(connection, "ROLLBACK");
      } else {
        // A failed commit leaves the driver's mode undefined.
        isAutoCommit = connection.getAutoCommit();
        setAutoCommit(false);
        sendRollback();
      }
    } catch (SQLException failure) {
      // Otherwise a later change of the autocommit mode could commit writes without their undo.
      abortConnection();
      throw failure;
    } finally {
      endTransaction();
    }
  }

  /** Druid skips {@code rollback()} for a transaction that SQL began in autocommit mode. */
  private void sendRollback() throws SQLException {
    if (hasBegunWithSql && dialect.hasDiagnosticsArea()) {
      Queries.executeSql(connection, "ROLLBACK"); // A second rollback would clear its warning.
      return;
    }
    connection.rollback();
    if (hasBegunWithSql || !beginStatements.isEmpty()) {
      ConnectionLease.findPhysicalConnection(connection).rollback();
    }
  }

  void verifyMarker() throws SQLException {
    if (marker != null && state == State.WRITING) {
      diagnostics.recordInternalQuery();
      marker.verifyValue();
    }
  }

  /** Applies to the statements that follow; 0 means no timeout. */
  public void setQueryTimeout(int seconds) {
    sender.setQueryTimeout(seconds);
  }

  @Override
  public boolean hasQueryTimeout() {
    return sender.hasQueryTimeout();
  }

  /** Publishes the statement that {@link #cancelStatement} cancels. */
  public void setActiveStatement(@Nullable Statement statement) {
    sender.setActiveStatement(statement);
  }

  /** May be called by any thread. */
  public void cancelStatement() throws SQLException {
    sender.cancelStatement();
  }

  @Override
  public <T> T queryRows(String sql, ResultReader<T> reader, Object... parameters)
      throws SQLException {
    return executeQuery(new SqlBuilder(sql).addObjects(parameters), reader);
  }

  @Override
  public long updateRows(String sql, Object... parameters) throws SQLException {
    return executeUpdate(new SqlBuilder(sql).addObjects(parameters));
  }

  public long executeUpdate(SqlBuilder sql) throws SQLException {
    return executeStatement(
        sql, StatementSender.Kind.UPDATE, (statement, updateCount) -> updateCount);
  }

  /** Runs {@code writes} of one text. Empty {@code keyColumns} request the default keys. */
  public BatchResult executeBatch(List<SqlBuilder> writes, @Nullable List<String> keyColumns)
      throws SQLException {
    definitionLocks.runScheduledCheck();
    restoreIdleMode();
    return sender.executeBatch(writes, keyColumns);
  }

  /**
   * Runs a write, and passes its statement to {@code reader} for the count and the generated keys.
   */
  public <T> T executeWithGeneratedKeys(SqlBuilder sql, StatementReader<T> reader)
      throws SQLException {
    return executeStatement(sql, StatementSender.Kind.UPDATE_WITH_KEYS, reader);
  }

  /** Runs a statement that returns rows and may write. */
  public <T extends @Nullable Object> T executeQuery(SqlBuilder sql, ResultReader<T> reader)
      throws SQLException {
    return executeStatement(
        sql,
        StatementSender.Kind.QUERY,
        (statement, updateCount) -> {
          try (ResultSet rows = statement.getResultSet()) {
            return reader.readResult(rows);
          }
        });
  }

  /** Like {@link #executeQuery}, for a SELECT, which can carry more kinds of definition check. */
  public <T> T executeSelect(SqlBuilder sql, ResultReader<T> reader) throws SQLException {
    if (dialect.locksBeyondSnapshot()
        && isInTransaction()
        && !hasApplicationSnapshot
        && !hasEarlySnapshot) {
      String text = sql.getText();
      hasEarlySnapshot =
          !text.endsWith(dialect.getLockingClause(null))
              && !Subqueries.addLocks(text, dialect).equals(text);
    }
    return definitionLocks.canPrecedeQuery()
        ? definitionLocks.runCheckedQuery(sql, reader)
        : executeQuery(sql, reader);
  }

  @Override
  public boolean executeSql(String sql, String... parameters) throws SQLException {
    if (parameters.length == 0 && dialect.getDefinitionProbes() != null) {
      restoreIdleMode();
      return sender.executeText(sql); // MySQL cannot prepare PREPARE or EXECUTE.
    }
    SqlBuilder bound = new SqlBuilder(sql);
    for (String parameter : parameters) {
      bound.addBinding((statement, index) -> statement.setString(index, parameter));
    }
    return executeStatement(
        bound,
        StatementSender.Kind.QUERY,
        (statement, updateCount) -> StatementSender.hasLastRow(statement));
  }

  /** Returns a statement that the caller passes to {@link #releaseStatement}, or closes. */
  public PreparedStatement prepareStatement(String sql) throws SQLException {
    getConnection();
    return sender.prepareStatement(sql);
  }

  /** Takes back a statement that has default settings and no open result, and has not failed. */
  public void releaseStatement(String sql, PreparedStatement statement) throws SQLException {
    sender.releaseStatement(sql, statement, /* hasParameters= */ true);
  }

  private <T extends @Nullable Object> T executeStatement(
      SqlBuilder sql, StatementSender.Kind kind, StatementReader<T> reader) throws SQLException {
    definitionLocks.runScheduledCheck();
    restoreIdleMode();
    separateSavepointCommand(sql.getText());
    // Connector/J cannot read the result of a prepared query whose columns have changed.
    TableMetadata table = typedTable;
    T result =
        table != null && definitionLocks.isVerified(table) && !owner.isPinned()
            ? sender.executeOnServer(table.name(), sql, kind, reader)
            : sender.executeStatement(sender.applyCodeGuard(sql), kind, reader);
    if (sql.hasApplicationWrite()) {
      writeCounter.recordCommand();
    }
    return result;
  }

  /**
   * With autosave, pgJDBC wraps a script in its own savepoint unless it starts with such a command.
   */
  private void separateSavepointCommand(String sql) throws SQLException {
    if (singleWriter == null
        && !dialect.canCommitWithUndo()
        && SAVEPOINT_COMMAND.matcher(sql).lookingAt()) {
      sender.sendLeadingStatements();
    }
  }

  /** Gives the transaction of an autocommit statement the access mode of the bare driver's. */
  private void suspendIgnoredReadOnlyFlag() throws SQLException {
    if (owner.isReadOnlyAutoCommit()) {
      restoreIdleMode();
      if (dialect.ignoresReadOnlyFlag(connection)) {
        suspendReadOnlyFlag();
      }
    }
  }

  /** Lets the next transaction of a read-only connection write. None may be open. */
  public void suspendReadOnlyFlag() throws SQLException {
    connection.setReadOnly(false);
    isReadOnlyFlagSuspended = true;
  }

  private void restoreIdleMode() throws SQLException {
    if (state == State.IDLE) {
      setAutoCommit(true);
    }
  }

  /** Closes the driver's connection beneath the pool. */
  private void abortConnection() {
    try {
      connection.unwrap(Connection.class).close();
    } catch (SQLException failure) {
      LOGGER.debug("Closing a failed connection failed", failure);
    }
  }

  /** Returns the modifiable map of what {@link #close} restores, since not every pool does. */
  public Map<String, Dialect.SessionReset> getResets() {
    return resets;
  }

  /** Rolls back and returns the connection to its pool. */
  @Override
  public void close() throws SQLException {
    try (connection) {
      try {
        rollback();
        restoreProperties();
        if (retainedNamespace != null) {
          returnedNamespace.recordReturn(retainedNamespace);
          retainedNamespace = null;
        }
      } finally {
        if (lease != null) {
          lease.releaseLease(connection);
          lease = null;
        }
      }
    }
  }

  private void restoreProperties() throws SQLException {
    try {
      setAutoCommit(isPoolAutoCommit);
      if (resets.isEmpty()) {
        return;
      }
      List<Dialect.SessionReset> latestFirst = new ArrayList<>(resets.values());
      Collections.reverse(latestFirst);
      resets.clear();
      for (Dialect.SessionReset reset : latestFirst) {
        if (!connection.isClosed()) {
          reset.resetSession();
        }
      }
    } catch (SQLException failure) {
      abortConnection();
      throw failure;
    }
  }

  private void endTransaction() {
    if (singleWriter != null && state == State.WRITING) {
      singleWriter.writerPermit().release();
    }
    state = State.IDLE;
    transactionToken = null;
    hasBegunWithSql = false;
    hasApplicationSnapshot = false;
    hasEarlySnapshot = false;
    hasScheduledIsolationQuery = false;
    sender.endTransaction();
    try {
      idleTimeout.endTransaction();
      if (dialect.queriesCatalogForMetadata()) {
        restoreIdleMode(); // Such a query would otherwise open a transaction with its own snapshot.
      }
      if (isReadOnlyFlagSuspended) {
        isReadOnlyFlagSuspended = false;
        connection.setReadOnly(true);
      }
    } catch (SQLException failure) {
      LOGGER.debug("Resetting the session after its transaction failed", failure);
      abortConnection();
    }
    writtenTables.endTransaction();
    diagnostics.endTransaction();
    writeCounter.endTransaction();
    definitionLocks.clearLocks();
    definitionLocks.getCheckedCalls().clear();
    deferredWrite = null;
  }

  private void setAutoCommit(boolean isEnabled) throws SQLException {
    if (isAutoCommit != isEnabled) {
      connection.setAutoCommit(isEnabled);
      isAutoCommit = isEnabled;
    }
  }
}
