package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.KeyRequest;
import dev.quorate.jdbc.internal.capture.WriteResult;
import dev.quorate.jdbc.internal.core.ResultReader;
import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.dialect.PlanMarker;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.LeadingStatements;
import dev.quorate.jdbc.internal.session.NewCodeException;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.session.ReplanException;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.Subqueries;
import dev.quorate.jdbc.internal.transaction.ReplayLog;
import dev.quorate.jdbc.internal.transaction.SessionHolder;
import dev.quorate.jdbc.internal.transaction.Step;
import dev.quorate.jdbc.internal.transaction.Step.Access;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement that the driver runs as written. Its result set stays the driver's own. */
final class DirectStep implements Step, SessionHolder.Cursor {
  /**
   * What to send.
   *
   * @param parameterSets empty for a plain statement; otherwise one per entry of the batch
   * @param fetchesAllRows whether a commit follows at once, which a cursor would not survive
   */
  record Request(
      String sql,
      List<Parameters> parameterSets,
      boolean isBatch,
      boolean fetchesAllRows,
      StatementOptions options,
      KeyRequest keyRequest) {}

  private final SessionHolder holder;
  private Request request;
  private final Access access;
  private final ReplayLog log;
  private final RecordedResultSet results;
  private boolean isReusable;
  private boolean isScrollable;
  private @Nullable SqlAction runListener;
  private @Nullable Statement statement;
  private String sentSql = "";
  private @Nullable String codeCondition;
  private boolean mayUseGuard;
  private @Nullable PlanMarker planMarker;
  private boolean isConditionUnconfirmed;
  private boolean mayHaveFurtherResults;
  private boolean hasUnrecordedResult;
  private boolean locksReadRows;
  private @Nullable Long foundRowCount;
  private long[] updateCounts = {};
  private @Nullable BufferedRows generatedKeys;
  private @Nullable BufferedRows returnedRows;

  DirectStep(
      SessionHolder holder,
      Request request,
      Access access,
      ReplayLog log,
      RecordedResultSet results) {
    this.holder = holder;
    this.request = request;
    this.access = access;
    this.log = log;
    this.results = results;
    isReusable =
        !request.parameterSets.isEmpty()
            && !request.keyRequest.isRequested()
            && request.options.equals(StatementOptions.DEFAULTS);
  }

  /** Like {@link #repeatStatement}, on {@code other}, for a result that is closed or exhausted. */
  boolean repeatOnHolder(SessionHolder other) throws SQLException {
    DirectStep copy = new DirectStep(other, request, access, log, results);
    copy.updateCounts = updateCounts;
    copy.foundRowCount = foundRowCount;
    ResultSet exhaustedRows = results.findDelegate();
    try {
      return copy.repeatStatement();
    } finally {
      copy.closeCursor();
      if (exhaustedRows != null) {
        results.attachDelegate(exhaustedRows);
      }
    }
  }

  /** Makes further runs send {@code query} instead of the application's statement. */
  void replaceQuery(SqlFragment query, Parameters parameters) throws SQLException {
    closeCursor();
    List<@Nullable Argument> arguments = new ArrayList<>();
    for (int parameterIndex : query.parameterIndexes()) {
      arguments.add(parameters.getArgument(parameterIndex));
    }
    setQuery(query.text(), List.of(new Parameters(arguments)));
  }

  /** Makes further runs send {@code sql}, which has the same parameters. */
  void replaceSql(String sql) {
    request =
        new Request(
            sql,
            request.parameterSets,
            request.isBatch,
            request.fetchesAllRows,
            request.options,
            request.keyRequest);
  }

  /** Sets what further runs send, and leaves the current result open. */
  void setQuery(String sql, List<Parameters> parameterSets) {
    request =
        new Request(
            sql, parameterSets, false, request.fetchesAllRows, request.options, request.keyRequest);
  }

  /** Makes further runs ignore the fetch size. */
  void fetchAllRows() {
    request =
        new Request(
            request.sql,
            request.parameterSets,
            request.isBatch,
            /* fetchesAllRows= */ true,
            request.options,
            request.keyRequest);
  }

  /** Fetches all rows into a result that the wrapper can read before the application gets it. */
  void makeScrollable() {
    fetchAllRows();
    isScrollable = true;
    isReusable = false;
    results.setRequestedType(request.options.resultSetType());
  }

  /**
   * Makes further runs of a local query verify its stored code: by a guard if {@code mayUseGuard}
   * and one is possible, and otherwise by {@code condition}, which follows the query in its round
   * trip.
   */
  void setCodeCondition(String condition, boolean mayUseGuard) {
    codeCondition = condition;
    this.mayUseGuard = mayUseGuard;
  }

  /** Returns whether the latest run has had neither a guard nor a true condition. */
  boolean isConditionUnconfirmed() {
    return isConditionUnconfirmed;
  }

  /** Makes only the next run use {@code marker} instead of that condition. */
  void setPlanMarker(PlanMarker marker) {
    planMarker = marker;
  }

  boolean hasCodeCondition() {
    return codeCondition != null;
  }

  /** Runs {@code listener} after each successful execution. */
  void setRunListener(SqlAction listener) {
    runListener = listener;
  }

  /** Runs the query again beside its open result, and passes the new one to {@code reader}. */
  <T> T readSecondRun(ResultReader<T> reader) throws SQLException {
    Connection connection = holder.getSession().getConnection();
    try (Statement second =
        request.parameterSets.isEmpty()
            ? connection.createStatement()
            : connection.prepareStatement(request.sql)) {
      request.options.applySettings(second);
      if (second instanceof PreparedStatement prepared) {
        request.options.bindParameters(prepared, request.parameterSets.get(0));
        return reader.readResult(prepared.executeQuery());
      }
      return reader.readResult(second.executeQuery(request.sql));
    }
  }

  /** Sets whether further runs read the latest rows under shared locks, not the snapshot. */
  void setLocksReadRows(boolean isEnabled) {
    locksReadRows = isEnabled;
  }

  Request getRequest() {
    return request;
  }

  RecordedResultSet getResults() {
    return results;
  }

  /** Returns one count per entry; it is -1 for a result set. */
  long[] getUpdateCounts() {
    return updateCounts;
  }

  @Nullable BufferedRows getGeneratedKeys() {
    return generatedKeys;
  }

  /** Returns the result of a write on SQLite, which cannot commit while that result is open. */
  @Nullable BufferedRows getReturnedRows() {
    return returnedRows;
  }

  /** Notes that the driver's statement may hold more than its first result. */
  void expectFurtherResults() {
    mayHaveFurtherResults = true;
  }

  boolean mayHaveFurtherResults() {
    return mayHaveFurtherResults;
  }

  /** Follows a further result or an output parameter, which a replay would not compare. */
  void markUnrecordedResult() {
    hasUnrecordedResult = true;
    log.discardSteps("it read an output parameter or a second result of one statement");
  }

  boolean isRepeatable() {
    return !hasUnrecordedResult
        && results.isRepeatable()
        && (results.isClosed() || !mayHaveFurtherResults);
  }

  /** Returns what a query has given the application, for {@link Arrays#deepEquals}. */
  Object[] copyRecordedResult() {
    return new Object[] {updateCounts, Optional.ofNullable(foundRowCount), results.copyCalls()};
  }

  @Nullable Statement findStatement() {
    return statement;
  }

  @Override
  public Access getAccess() {
    return access;
  }

  @Override
  public void execute(Capture capture) throws SQLException {
    runStatement();
  }

  @Override
  public boolean replay(Capture capture) throws SQLException {
    return repeatStatement();
  }

  /** Returns whether a new run gives everything that the application has received. */
  boolean repeatStatement() throws SQLException {
    long[] expectedCounts = updateCounts;
    Long expectedFoundRowCount = foundRowCount;
    WriteResult expectedKeys = new WriteResult(0, generatedKeys);
    WriteResult expectedRows = new WriteResult(0, returnedRows);
    runStatement();
    // For a statement that writes nothing, SQLite reports the count of the connection's last write.
    boolean hasStaleCount =
        access == Access.READ && holder.getSession().getDialect().getSingleWriter().isPresent();
    boolean isSame =
        (hasStaleCount || Arrays.equals(expectedCounts, updateCounts))
            && Objects.equals(expectedFoundRowCount, foundRowCount)
            && expectedKeys.hasSameValues(new WriteResult(0, generatedKeys))
            && expectedRows.hasSameValues(new WriteResult(0, returnedRows))
            && results.replayCalls();
    if (results.isClosed() || (!results.hasRows() && !mayHaveFurtherResults)) {
      closeCursor();
    }
    return isSame;
  }

  @Override
  public boolean isStreaming() throws SQLException {
    return statement != null && statement.getFetchSize() != 0;
  }

  @Override
  public boolean pinsSession() {
    return (results.isReadable() || mayHaveFurtherResults) && !log.isRecording();
  }

  @Override
  public boolean keepsSnapshot() {
    return pinsSession() && !results.isFinished();
  }

  @Override
  public void prepareReplay() {
    if (log.isRecording()) {
      results.recordUnreadRows();
    }
  }

  @Override
  public void closeCursor() throws SQLException {
    Statement closing = statement;
    Session session = holder.findSession();
    statement = null;
    holder.removeCursor(this);
    if (closing != null) {
      results.detachDelegate();
      if (isReusable && !results.hasFailed() && session != null) {
        session.releaseStatement(sentSql, (PreparedStatement) closing);
      } else {
        closing.close();
      }
    }
  }

  void runStatement() throws SQLException {
    closeCursor();
    Session session = holder.getSession();
    CodeGuard guard =
        mayUseGuard && !session.hasCodeGuard() && (log.isRecording() || !session.isInTransaction())
            ? holder.findCodeGuard(request.sql, /* isGlobal= */ false)
            : null;
    PlanMarker marker = guard == null ? planMarker : null;
    planMarker = null;
    if (marker != null) {
      sendGuarded(session, marker.prefix(), marker.isUnmarkedSql());
    } else if (guard != null) {
      sendGuarded(session, guard, null);
    } else {
      sendStatement(session, codeCondition);
    }
    if (runListener != null) {
      runListener.runAction();
    }
  }

  private void sendGuarded(Session session, CodeGuard guard, @Nullable String trailingCondition)
      throws SQLException {
    session.setCodeGuard(guard);
    try {
      sendStatement(session, trailingCondition);
    } catch (NewCodeException failure) {
      throw session.isInTransaction() ? failure : new ReplanException(failure);
    } finally {
      session.setCodeGuard(null);
    }
  }

  private void sendStatement(Session session, @Nullable String trailingCondition)
      throws SQLException {
    String text =
        session.applyCodeGuard(
            locksReadRows ? Subqueries.addLocks(request.sql, session.getDialect()) : request.sql);
    boolean acceptsScript =
        !request.isBatch && !request.keyRequest.isRequested() && !request.options.isCallable();
    if (!acceptsScript) {
      session.getConnection(); // Sends the leading statements, which the driver would misread.
    }
    LeadingStatements leading =
        session.takeLeadingStatements(
            text, request.options.limitsRows() || request.options.getQueryTimeoutSeconds() > 0);
    boolean sendsCondition = trailingCondition != null && acceptsScript && !mayHaveFurtherResults;
    if (sendsCondition) {
      text += "\n; SELECT " + trailingCondition; // The line break ends a comment.
    }
    String sql = leading.prependTo(new SqlBuilder(text)).getText();
    sentSql = sql;
    Statement opened = openStatement(session, sql);
    try {
      request.options.applySettings(opened);

      // A cursor would lock its rows only as it fetches them, after their global locks were taken.
      if (request.fetchesAllRows
          || access == Access.LOCK
          || DiagnosticCalls.mayContain(request.sql, "sql_calc_found_rows")) {
        opened.setFetchSize(0);
      }
      session.setActiveStatement(opened);
      ResultSet rows = sendRequest(opened, sql, leading);
      isConditionUnconfirmed =
          trailingCondition != null && !(sendsCondition && readTrailingCondition(opened));
      generatedKeys =
          request.keyRequest.isRequested() && access == Access.WRITE
              ? BufferedRows.readAll(opened.getGeneratedKeys())
              : null;
      if (opened.getFetchSize() == 0) {
        session.getDiagnostics().recordStatement(opened, request.sql, rows != null);
        foundRowCount = rows == null ? null : session.getDiagnostics().getFoundRowCount();
      } else if (rows != null) {
        session.getDiagnostics().recordQuery();
      }
      returnedRows = null;
      if (rows != null
          && access == Access.WRITE
          && session.getDialect().getSingleWriter().isPresent()) {
        try (rows) {
          returnedRows = BufferedRows.readAll(rows);
        }
      }
      results.attachDelegate(returnedRows == null ? rows : null);
    } catch (SQLException | RuntimeException failure) {
      try (opened) {
        if (failure instanceof SQLException rejection) {
          session
              .getDiagnostics()
              .recordError(session.getConnectionForSettings(), opened, request.sql, rejection);
          throw session.translateGuardFailure(leading.translateFailure(rejection));
        }
        throw failure;
      }
    } finally {
      session.setActiveStatement(null);
    }
    statement = opened;
    holder.addCursor(this);
  }

  /** Leaves the query's own result open. A comment after its semicolon has an update count. */
  private static boolean readTrailingCondition(Statement executed) throws SQLException {
    while (!executed.getMoreResults(Statement.KEEP_CURRENT_RESULT)) {
      if (executed.getUpdateCount() < 0) {
        return false;
      }
    }
    try (ResultSet row = executed.getResultSet()) {
      return row.next() && row.getBoolean(1);
    }
  }

  private Statement openStatement(Session session, String sql) throws SQLException {
    if (isReusable) {
      return session.prepareStatement(sql);
    }
    StatementOptions options = isScrollable ? request.options.makeScrollable() : request.options;
    return request.parameterSets.isEmpty()
        ? options.createStatement(session.getConnection())
        : options.prepareStatement(session.getConnection(), sql, request.keyRequest);
  }

  private @Nullable ResultSet sendRequest(Statement opened, String sql, LeadingStatements leading)
      throws SQLException {
    boolean hasRows;
    if (request.parameterSets.isEmpty()) {
      hasRows =
          request.keyRequest.isRequested()
              ? opened.execute(sql, Statement.RETURN_GENERATED_KEYS)
              : opened.execute(sql);
    } else if (request.isBatch) {
      PreparedStatement prepared = (PreparedStatement) opened;
      for (Parameters parameters : request.parameterSets) {
        request.options.bindParameters(prepared, parameters);
        prepared.addBatch();
      }
      updateCounts = Arrays.stream(prepared.executeBatch()).asLongStream().toArray();
      return null;
    } else {
      request.options.bindParameters((PreparedStatement) opened, request.parameterSets.get(0));
      hasRows = ((PreparedStatement) opened).execute();
    }
    hasRows = leading.readResults(opened, hasRows);
    updateCounts = new long[] {hasRows ? -1 : opened.getUpdateCount()};
    return hasRows ? opened.getResultSet() : null;
  }
}
