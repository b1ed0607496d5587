package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.PlanMarker;
import dev.quorate.jdbc.internal.reads.QueryKeys;
import dev.quorate.jdbc.internal.reads.ResultUsage;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.transaction.QueryWait;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One run of a {@link DecidedQuery}: its result, and the keys that validate it. */
final class QueryRun {
  /** How a join with a fetch size is read, if its rows could narrow its keys. */
  enum Fetch {
    AS_REQUESTED,
    /** The result is small, so it is fetched at once and validated by its rows. */
    BUFFER,
    /** The result is large, so it is validated by its tables before its first row. */
    STREAM
  }

  /** The estimated heap size up to which a result with a fetch size may be fetched at once. */
  private static final long MAX_BUFFERED_BYTE_COUNT = 8 << 20;

  private static final int VALUE_OVERHEAD_BYTE_COUNT = 32;

  /** Their values may refer to the physical connection. */
  private static final Set<Integer> CONNECTED_TYPES =
      Set.of(
          Types.ARRAY,
          Types.BLOB,
          Types.CLOB,
          Types.NCLOB,
          Types.SQLXML,
          Types.REF_CURSOR,
          Types.STRUCT);

  /** What can make two runs on one snapshot of SQLite return different rows. */
  private static final Pattern SQLITE_VOLATILE_VALUE =
      Pattern.compile(
          "(?i)\\b(?:current_\\w+|(?:random\\w*|date|time|datetime|julianday|unixepoch|strftime|timediff)\\s*\\()");

  private final LogicalConnection connection;
  private final ValidatedStep step;

  /** {@link #step} as the transaction runs it. */
  private final Step transactionStep;

  private final DirectStep statement;
  private final Command command;
  private final QueryKeys parameterKeys;
  private final boolean isEmbedded;
  private final boolean isStreamedRange;
  private final boolean readsRowKeys;
  private QueryKeys keys;

  /** Null once the run with it has been verified. */
  private @Nullable PlanMarker planMarker;

  private boolean hasRunUnknownCode;
  private boolean isAccepted;
  private boolean isDecided;

  QueryRun(
      LogicalConnection connection,
      ValidatedStep step,
      Step transactionStep,
      Command command,
      QueryKeys parameterKeys,
      Fetch fetch)
      throws SQLException {
    this.connection = connection;
    this.step = step;
    this.transactionStep = transactionStep;
    this.command = command;
    this.parameterKeys = parameterKeys;
    keys = parameterKeys;
    statement = step.getStatement();
    isEmbedded = connection.getParticipant().sessions().getDialect().getSingleWriter().isPresent();
    isStreamedRange =
        parameterKeys.needsRows()
            && !isEmbedded
            && fetch != Fetch.BUFFER
            && !statement.getRequest().fetchesAllRows()
            && statement
                .getRequest()
                .options()
                .hasFetchSize(connection.getHolder().getSession().getConnectionForSettings());
    readsRowKeys =
        parameterKeys.needsRows()
            && !isStreamedRange
            && !(isEmbedded && SQLITE_VOLATILE_VALUE.matcher(command.sql()).find());
  }

  ValidatedStep getStep() {
    return step;
  }

  Step getTransactionStep() {
    return transactionStep;
  }

  RecordedRead getRead() {
    return step.getRead();
  }

  QueryKeys getKeys() {
    return keys;
  }

  void executeQuery() throws SQLException {
    if (readsRowKeys && !isEmbedded) {
      statement.makeScrollable();
    }
    runStep();
  }

  /**
   * Like {@link #executeQuery}, and then replaces the driver's result by a {@link DetachedResult}
   * if that is possible.
   *
   * @return whether the result no longer needs the session
   */
  boolean executeAndDetach(ResultUsage usage) throws SQLException {
    Session session = connection.getHolder().getSession();
    if (statement.getRequest().options().hasFetchSize(session.getConnectionForSettings())) {
      executeQuery();
      return false;
    }
    statement.makeScrollable();
    executeQuery();
    try {
      return tryDetachResult(usage);
    } catch (SQLException | RuntimeException failure) {
      abortQuery(failure);
      throw failure;
    }
  }

  private boolean tryDetachResult(ResultUsage usage) throws SQLException {
    RecordedResultSet results = statement.getResults();
    ResultSet rows = results.findDelegate();
    if (rows == null
        || hasRunUnknownCode
        || !canCopyRows()
        || requireNonNull(statement.findStatement()).getWarnings() != null) {
      return false;
    }
    ResultSet copy =
        DetachedResult.tryCopyRows(rows, usage, results.getStatement(), this::getOpenSession);
    if (copy == null) {
      rows.beforeFirst();
      return false;
    }
    statement.closeCursor();
    results.attachDelegate(copy);
    return true;
  }

  private void runStep() throws SQLException {
    LocalCodeCheck.prepareQuery(connection, step);
    statement.setRunListener(this::computeKeys);
    getRead().setValidatedByQuery(true);
    if (connection.isAutoCommit() && TransactionContext.getCurrent() == null) {
      connection.getHolder().prepareSnapshot();
      step.beginRun();
      statement.runStatement();
    } else {
      planMarker = LocalCodeCheck.markQuery(connection, step);
      try {
        connection.runStep(transactionStep);
      } catch (SQLException | RuntimeException failure) {
        getRead().setValidatedByQuery(false); // The error may depend on the rows.
        throw failure;
      } finally {
        if (planMarker != null) {
          LocalCodeCheck.discardMarker(connection);
        }
      }
    }
  }

  /** Follows each execution, including those of a replay. */
  private void computeKeys() throws SQLException {
    if (isAccepted && statement.getResults().isFinished()) {
      return;
    }
    ResultSet rows = statement.getResults().findDelegate();
    if (readsRowKeys && rows != null) {
      if (!isEmbedded) {
        keys = computeRowKeys(rows);
        rows.beforeFirst();
      } else {
        // SQLite cannot scroll, but its open result keeps the snapshot for a second run.
        keys =
            rows.isBeforeFirst()
                ? statement.readSecondRun(this::computeRowKeys)
                : computeRowKeys(null);
      }
    }
    if (step.getPlan().usesStoredCode()) {
      CatalogReader reader = selectCatalogReader();
      keys = keys.withKeys(step.getPlan().readRedefinitionKeys(reader).getKeys());
    }
    hasRunUnknownCode = LocalCodeCheck.hasRunUnknownCode(connection, step, planMarker);
    planMarker = null;
    if (hasRunUnknownCode) {
      keys = keys.withKeys(Set.of(ReadKey.EVERY_WRITER));
    }
    getRead().addRelatedKeys(keys.debitKeys());
    if (isAccepted) {
      statement.getResults().setNewRowCheck(this::validateReplayedRows);
    }
  }

  /** An open stream permits no other query on its connection. */
  private CatalogReader selectCatalogReader() throws SQLException {
    SessionHolder holder = connection.getHolder();
    if (statement.isStreaming()) {
      return connection.getParticipant().outsideReader();
    } else if (holder.findOutsideReader() == null) {
      Session session = holder.getSession();
      session.getDiagnostics().saveFoundRowCount(session.getConnection());
    }
    return holder;
  }

  private QueryKeys computeRowKeys(@Nullable ResultSet rows) throws SQLException {
    return QueryKeys.computeForRows(
        step.getPlan(),
        command.parameters(),
        this::prepareKeyQuery,
        rows,
        statement.getRequest().options().limitsRows());
  }

  private Session prepareKeyQuery() throws SQLException {
    Session session = connection.getHolder().getSession();
    session.getDiagnostics().recordInternalQuery();
    return session;
  }

  /** Precedes the first row in which a replayed result may differ from the validated one. */
  private void validateReplayedRows() throws SQLException {
    QueryWait wait =
        new QueryWait(
            connection.getParticipant(),
            connection.getHolder(),
            connection.getTransaction(),
            0,
            false);
    try {
      ReadStatus status = wait.awaitWithConnection(getRead(), keys.keys(), /* holdsLocks= */ true);
      if (status != ReadStatus.VALID) {
        throw wait.createFailure(status);
      }
    } catch (SQLException failure) {
      abortQuery(failure);
      throw failure;
    }
  }

  /** Returns whether no later write has to validate the accepted result. */
  boolean isDecided() {
    return isDecided;
  }

  /**
   * Follows the validation of {@link #getKeys}, which a write repeats if it {@code
   * hasUnvalidatedKeys}.
   */
  void acceptResult(boolean hasUnvalidatedKeys) throws SQLException {
    isAccepted = true;
    getRead().setValidatedByQuery(false);
    if (!hasUnvalidatedKeys) {
      isDecided = !keys.omitsDebits();
      getRead().recordDecidedKeys(keys.keys(), isDecided);
    }
  }

  /** Closes the result, and rolls back the transaction, if any. */
  void abortQuery(Exception failure) {
    if (!isAccepted) {
      getRead().discardKeys();
    }
    try {
      statement.closeCursor();
    } catch (SQLException closeFailure) {
      failure.addSuppressed(closeFailure);
    }
    if (!connection.isAutoCommit()) {
      connection.getTransaction().abort(failure);
    }
  }

  /** Returns whether the result will not need the database transaction that it is read in. */
  boolean fetchesAllRows() throws SQLException {
    DirectStep.Request request = statement.getRequest();
    return !statement.mayHaveFurtherResults()
        && (request.fetchesAllRows()
            || !request
                .options()
                .hasFetchSize(connection.getHolder().getSession().getConnectionForSettings()));
  }

  /** Returns whether the result shows that the database has read a table, and so has a snapshot. */
  boolean hasReadTableRow() throws SQLException {
    ResultSet rows = statement.getResults().findDelegate();
    return step.getPlan().returnsOnlyTableRows()
        && rows != null
        && !statement.isStreaming()
        && rows.isBeforeFirst();
  }

  /** Returns whether the latest run may have read tables that its plan does not know. */
  boolean hasChangedDefinition() {
    return keys.keys().contains(ReadKey.EVERY_WRITER)
        && !parameterKeys.keys().contains(ReadKey.EVERY_WRITER);
  }

  /** Returns whether the application depends on the session for more than this result. */
  boolean isPinnedByOthers() {
    return connection.getHolder().isPinnedWithout(statement);
  }

  /** Returns whether the keys are those of whole tables only because of the fetch size. */
  boolean isStreamedRange() {
    return isStreamedRange;
  }

  /** Consumes a part of the result, and returns how further runs should fetch it. */
  Fetch measureStream() throws SQLException {
    ResultSet rows = statement.getResults().findDelegate();
    int columnCount = rows == null ? 0 : rows.getMetaData().getColumnCount();
    long byteCount = 0;
    while (rows != null && byteCount <= MAX_BUFFERED_BYTE_COUNT && rows.next()) {
      for (int index = 1; index <= columnCount; index++) {
        byteCount += VALUE_OVERHEAD_BYTE_COUNT + estimateByteCount(rows, index);
      }
    }
    return byteCount <= MAX_BUFFERED_BYTE_COUNT ? Fetch.BUFFER : Fetch.STREAM;
  }

  private static long estimateByteCount(ResultSet row, int columnIndex) {
    try {
      Object value = row.getObject(columnIndex);
      if (value instanceof Blob blob) {
        return blob.length();
      }
      return value instanceof byte[] bytes ? bytes.length : String.valueOf(value).length();
    } catch (SQLException unconvertible) {
      return 0; // As for a zero date.
    }
  }

  /** Returns whether {@link #copyRows} can replace the driver's result. */
  boolean canCopyRows() throws SQLException {
    ResultSet rows = statement.getResults().findDelegate();
    // A copy outlives its session, where the application may read the query's generated key next.
    if (rows == null
        || (connection.isAutoCommit() && connection.getHolder().mayHaveGeneratedKey())
        || statement.isStreaming()
        || statement.mayHaveFurtherResults()
        || statement.getRequest().options().resultSetType() != ResultSet.TYPE_FORWARD_ONLY
        || DiagnosticCalls.mayContain(command.sql(), "sql_calc_found_rows")) {
      return false;
    }
    ResultSetMetaData metadata = rows.getMetaData();
    for (int index = 1; index <= metadata.getColumnCount(); index++) {
      if (CONNECTED_TYPES.contains(metadata.getColumnType(index))
          || metadata.getColumnTypeName(index).equals("oid")) {
        return false;
      }
    }
    return true;
  }

  /** Consumes the result. */
  BufferedRows copyRows() throws SQLException {
    return BufferedRows.readAll(requireNonNull(statement.getResults().findDelegate()));
  }

  void attachRows(BufferedRows rows) {
    statement.getResults().attachRows(rows, this::getOpenSession);
  }

  private Session getOpenSession() throws SQLException {
    if (connection.isClosed()) {
      throw JdbcWrapper.createClosedError("connection");
    }
    return connection.getHolder().getSession();
  }
}
