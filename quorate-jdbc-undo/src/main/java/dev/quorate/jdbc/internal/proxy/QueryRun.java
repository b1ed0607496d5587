package dev.quorate.jdbc.internal.proxy;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.dialect.PlanMarker;
import dev.quorate.jdbc.internal.reads.QueryKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.reads.ResultUsage;
import dev.quorate.jdbc.internal.reads.RowKeys;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.RowLimit;
import dev.quorate.jdbc.internal.transaction.QueryWait;
import dev.quorate.jdbc.internal.transaction.RecordedRead;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One run of a {@link DecidedQuery}: its result, and the keys that validate it. */
final class QueryRun {
  /** How a range with a fetch size is read. */
  enum Fetch {
    AS_REQUESTED,
    /** The result is small, so it is fetched at once and validated by its rows. */
    BUFFER,
    /** The result is large, so it is validated by its tables before its first row. */
    STREAM
  }

  /** The estimated heap size up to which a result with a fetch size may be fetched at once. */
  private static final long MAX_BUFFERED_BYTE_COUNT = 8 << 20;

  private static final int MIN_SPARE_ROW_COUNT = 256;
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
      Command command,
      QueryKeys parameterKeys,
      Fetch fetch)
      throws SQLException {
    this.connection = connection;
    this.step = step;
    this.command = command;
    this.parameterKeys = parameterKeys;
    keys = parameterKeys;
    statement = step.getStatement();
    isEmbedded = connection.getParticipant().sessions().getDialect().getSingleWriter().isPresent();
    isStreamedRange =
        parameterKeys.needsRows()
            && !isEmbedded
            && fetch != Fetch.BUFFER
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

  RecordedRead getRead() {
    return step.getRead();
  }

  QueryKeys getKeys() {
    return keys;
  }

  void executeQuery() throws SQLException {
    exposeRowKeys();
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
    statement.exposeRowKeys(null, 0, /* scrolls= */ true);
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

  private void exposeRowKeys() {
    if (readsRowKeys) {
      ReadPlan plan = step.getPlan();
      statement.exposeRowKeys(plan.findSqlWithRowKeys(), plan.getHiddenColumnCount(), !isEmbedded);
    }
  }

  private void runStep() throws SQLException {
    LocalCodeCheck.prepareQuery(connection, step);
    statement.setRunListener(this::computeKeys);
    if (connection.isAutoCommit()) {
      connection.getHolder().prepareSnapshot();
      step.beginRun();
      statement.runStatement();
    } else {
      planMarker = LocalCodeCheck.markQuery(connection, step);
      try {
        connection.runStep(step);
      } finally {
        if (planMarker != null) {
          LocalCodeCheck.discardMarker(connection);
        }
      }
    }
  }

  /** Returns whether another run of this query could use {@link #executeForCopy}. */
  boolean isCopyableRange() throws SQLException {
    return readsRowKeys
        && !isEmbedded
        && !hasRunUnknownCode
        && keys.coverage() != QueryKeys.Coverage.ALL_WRITERS
        && !statement.getRequest().options().limitsRows()
        && canCopyRows();
  }

  /** Like {@link #executeQuery}, with spare rows. Returns null if it cannot identify the rows. */
  @Nullable RangeCopy executeForCopy() throws SQLException {
    exposeRowKeys();
    DirectStep.Request original = statement.getRequest();
    String sql = original.sql();
    RowLimit limit =
        RowLimit.parseLimit(sql, connection.getParticipant().sessions().getDialect().getSyntax());
    if (limit == null || !readsRowKeys) {
      return null;
    }
    long maxRowCount = Integer.MAX_VALUE;
    if (limit.parameterIndex() > 0) {
      if (!(command.parameters().getArgument(limit.parameterIndex()).value()
          instanceof Long count)) {
        return null;
      }
      maxRowCount = Math.min(count, Integer.MAX_VALUE - 1);
      long extendedCount = addSpareRows(maxRowCount);
      List<@Nullable Argument> arguments = new ArrayList<>(command.parameters().arguments());
      arguments.set(
          limit.parameterIndex() - 1,
          new Argument(extendedCount, (target, index) -> target.setLong(index, extendedCount)));
      statement.setQuery(sql, List.of(new Parameters(arguments)));
    } else if (!limit.equals(RowLimit.NONE)) {
      maxRowCount = Long.parseLong(sql.substring(limit.startOffset(), limit.endOffset()));
      statement.setQuery(
          sql.substring(0, limit.startOffset())
              + addSpareRows(maxRowCount)
              + sql.substring(limit.endOffset()),
          original.parameterSets());
    }
    try {
      runStep();
    } finally {
      statement.setQuery(sql, original.parameterSets()); // A replay returns no spare rows.
    }
    ResultSet rows = statement.getResults().findDelegate();
    if (rows == null || hasRunUnknownCode || !canCopyRows()) {
      return null;
    }
    RowKeys rowKeys =
        QueryKeys.computeByRow(step.getPlan(), command.parameters(), this::prepareKeyQuery, rows);
    if (rowKeys == null) {
      return null;
    }
    rows.beforeFirst();
    return new RangeCopy(
        this,
        copyRows(),
        rowKeys,
        (int) maxRowCount,
        rowKeys.rows().size() >= addSpareRows(maxRowCount));
  }

  /** Spare rows fill a page, and let a later run find a row that inserts have shifted. */
  private static long addSpareRows(long rowCount) {
    return rowCount + rowCount / 4 + MIN_SPARE_ROW_COUNT;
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
    } else if (parameterKeys.needsRows() && rows != null) {
      keys = parameterKeys.coverColumns(step.getPlan(), rows.getMetaData());
    } else if (parameterKeys.coverage() == QueryKeys.Coverage.ALL_WRITERS
        && step.getPlan().usesStoredCode()) {
      Set<ReadKey> extended = new HashSet<>(parameterKeys.keys());
      // An open stream permits no query of the definitions.
      extended.addAll(
          statement.isStreaming()
              ? Set.of(ReadKey.EVERY_WRITER)
              : step.getPlan().computeRedefinitionKeys(connection.getHolder()).getKeys());
      keys = new QueryKeys(extended, parameterKeys.coverage(), false);
    }
    hasRunUnknownCode = LocalCodeCheck.hasRunUnknownCode(connection, step, planMarker);
    planMarker = null;
    if (hasRunUnknownCode) {
      Set<ReadKey> extended = new HashSet<>(keys.keys());
      extended.add(ReadKey.EVERY_WRITER);
      keys = new QueryKeys(extended, keys.coverage(), false);
    }
    if (isAccepted) {
      statement.getResults().setNewRowCheck(this::validateReplayedRows);
    }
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
    QueryWait wait = new QueryWait(connection.getParticipant(), connection.getHolder(), 0, false);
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
    if (!hasUnvalidatedKeys) {
      isDecided = keys.coverage() == QueryKeys.Coverage.ALL_WRITERS;
      getRead().recordDecidedKeys(keys.keys(), isDecided);
    }
    if (keys.coverage() == QueryKeys.Coverage.PARTIAL) {
      step.getPlan().logProvisionalOnce();
    }
  }

  /** Closes the result, and rolls back the transaction, if any. */
  void abortQuery(Exception failure) {
    try {
      statement.closeCursor();
    } catch (SQLException closeFailure) {
      failure.addSuppressed(closeFailure);
    }
    if (!connection.isAutoCommit()) {
      connection.getTransaction().abort(failure);
    }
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
