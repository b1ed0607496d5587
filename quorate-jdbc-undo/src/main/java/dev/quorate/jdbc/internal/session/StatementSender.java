package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.product.StandbyWaits;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the wrapper's own statements on one connection, under the application's query timeout. */
final class StatementSender {
  /** Which method of the driver executes a statement. */
  enum Kind {
    /** Not {@code executeQuery}, with which Connector/J rejects a write that has RETURNING. */
    QUERY,
    /** Not {@code execute}, before which Connector/J asks the server whether it is read-only. */
    UPDATE,
    UPDATE_WITH_KEYS
  }

  private final Connection connection;
  private final @Nullable StatementCache statementCache;
  private final @Nullable ServerStatements serverStatements;
  private final IdleTimeout idleTimeout;
  private final Diagnostics diagnostics;
  private final List<LeadingStatements.Entry> leadingStatements = new ArrayList<>(0);
  private int queryTimeoutSeconds;
  private boolean requiresStandby;
  private @Nullable SqliteDriverHooks suspendedHooks;
  private String currentScript = "";
  private @Nullable CodeGuard codeGuard;
  private @Nullable ExpectedNamespace expectedNamespace;
  private volatile @Nullable Statement activeStatement;

  StatementSender(
      Connection connection,
      @Nullable StatementCache statementCache,
      @Nullable ServerStatements serverStatements,
      IdleTimeout idleTimeout,
      Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    this.connection = connection;
    this.statementCache = statementCache;
    this.serverStatements = serverStatements;
    this.idleTimeout = idleTimeout;
  }

  /** Makes a commit fail unless PostgreSQL has waited for its synchronous standby. */
  void setStandbyRequired(boolean isRequired) {
    requiresStandby = isRequired;
  }

  /** Follows a commit by a method of the connection. */
  void checkStandbyWait() throws SQLException {
    if (requiresStandby) {
      SQLWarning warnings = connection.getWarnings();
      connection.clearWarnings();
      StandbyWaits.checkWarnings(warnings);
    }
  }

  /** Sets whether the next statements begin, continue or end a transaction of SQLite. */
  void setInSqlTransaction(boolean isInTransaction) {
    suspendedHooks =
        isInTransaction && statementCache != null ? statementCache.findDriverHooks() : null;
  }

  void setQueryTimeout(int seconds) {
    queryTimeoutSeconds = seconds;
  }

  boolean hasQueryTimeout() {
    return queryTimeoutSeconds > 0;
  }

  void setActiveStatement(@Nullable Statement statement) {
    activeStatement = statement;
  }

  void cancelStatement() throws SQLException {
    Statement statement = activeStatement;
    if (statement != null) {
      statement.cancel();
    }
  }

  @Nullable CodeGuard getCodeGuard() {
    return codeGuard;
  }

  void setCodeGuard(@Nullable CodeGuard guard) {
    codeGuard = guard;
  }

  /** Returns {@code sql} with the check of the guard, or else makes that check precede it. */
  String applyCodeGuard(String sql) {
    return applyCodeGuard(sql, codeGuard == null ? null : codeGuard.addCheck(sql));
  }

  /**
   * Returns the text of the batch {@code writes} with the guard's check, or null if it has none.
   */
  @Nullable String findCheckedText(List<SqlBuilder> writes) {
    return codeGuard == null || codeGuard.prefersAssertion(writes.size())
        ? null
        : codeGuard.addCheck(writes.get(0).getText());
  }

  private String applyCodeGuard(String sql, @Nullable String checked) {
    CodeGuard guard = codeGuard;
    if (guard == null) {
      return sql;
    } else if (checked != null) {
      return checked;
    }
    leadingStatements.add(
        new LeadingStatements.Entry(
            new SqlBuilder(guard.formatAssertion()), null, this::translateGuardFailure));
    return sql;
  }

  SqlBuilder applyCodeGuard(SqlBuilder sql) {
    return codeGuard == null ? sql : new SqlBuilder(applyCodeGuard(sql.getText())).addBindings(sql);
  }

  SQLException translateGuardFailure(SQLException failure) {
    return codeGuard != null
            && !(failure instanceof NewCodeException)
            && codeGuard.isFailure(SqlErrors.unwrapBatchFailure(failure))
        ? new NewCodeException(failure)
        : failure;
  }

  void addLeadingStatement(LeadingStatements.Entry entry) {
    leadingStatements.add(entry);
  }

  /** Returns the text that is being sent, with its leading statements. */
  String getCurrentScript() {
    return currentScript;
  }

  boolean hasLeadingStatements() {
    return !leadingStatements.isEmpty();
  }

  void setExpectedNamespace(@Nullable ExpectedNamespace namespace) {
    expectedNamespace = namespace;
  }

  /**
   * Returns those that the caller must send; unless it {@code bindsParameters}, they have none.
   *
   * @param sql the next statement, or null if it must not be changed
   */
  LeadingStatements takeLeadingStatements(@Nullable String sql, boolean bindsParameters)
      throws SQLException {
    idleTimeout.sendSessionSetting();
    if (!bindsParameters && hasLeadingParameters()) {
      sendLeadingStatements();
    }
    ExpectedNamespace namespace = expectedNamespace;
    if (namespace != null && !namespace.isVerified()) {
      LeadingStatements.Entry check = namespace.createLeadingEntry(idleTimeout.takeLocalTimeout());
      String checkedSql = check != null || sql == null ? null : namespace.addCheck(sql);
      if (check != null) {
        leadingStatements.add(0, check);
      } else if (checkedSql != null) {
        return new LeadingStatements(
            List.of(), new LeadingStatements.InlineCheck(checkedSql, namespace));
      } else {
        namespace.readNamespace(connection);
      }
    }
    addIdleTimeout();
    if (leadingStatements.isEmpty()) {
      return LeadingStatements.NONE;
    }
    LeadingStatements taken = new LeadingStatements(List.copyOf(leadingStatements), null);
    leadingStatements.clear();
    return taken;
  }

  /** Verifies a predicted namespace in a round trip of its own, unless a statement has done so. */
  void verifyNamespace() throws SQLException {
    if (expectedNamespace != null && !expectedNamespace.isVerified()) {
      expectedNamespace.readNamespace(connection);
    }
  }

  void endTransaction() {
    leadingStatements.clear();
    setInSqlTransaction(false);
    if (expectedNamespace != null) {
      expectedNamespace.allowRepetition();
    }
  }

  /** Precedes a statement that this class does not send. */
  void sendLeadingStatements() throws SQLException {
    addIdleTimeout();
    if (!leadingStatements.isEmpty()) {
      executeStatement(new SqlBuilder("SELECT 1"), Kind.QUERY, (statement, updateCount) -> true);
    } else if (expectedNamespace != null
        && !expectedNamespace.isVerified()
        && !expectedNamespace.wasSent()) {
      expectedNamespace.readNamespace(connection);
    }
  }

  <T extends @Nullable Object> T executeStatement(
      SqlBuilder sql, Kind kind, Session.StatementReader<T> reader) throws SQLException {
    LeadingStatements leading =
        takeLeadingStatements(
            hasQueryTimeout() ? null : sql.getText(), /* bindsParameters= */ true);
    SqlBuilder script = leading.prependTo(sql);
    String text = script.getText();
    currentScript = text;
    PreparedStatement statement =
        kind == Kind.UPDATE_WITH_KEYS
            ? connection.prepareStatement(text, Statement.RETURN_GENERATED_KEYS)
            : prepareStatement(text);
    boolean isReusable = false;
    try {
      if (queryTimeoutSeconds > 0) {
        statement.setQueryTimeout(queryTimeoutSeconds);
      }
      if (statement.getFetchSize() != 0) {
        statement.setFetchSize(0); // Later rows would be fetched after the next statement has run.
      }
      script.bindAll(statement);
      activeStatement = statement;
      int updateCount = runStatement(statement, kind, leading);
      if (requiresStandby) {
        StandbyWaits.checkWarnings(statement.getWarnings());
      }
      T result = reader.readResults(statement, updateCount);
      if (script.hasApplicationWrite()) {
        diagnostics.recordStatement(statement, text, /* isQuery= */ false);
      }
      isReusable = kind != Kind.UPDATE_WITH_KEYS && queryTimeoutSeconds == 0;
      return result;
    } catch (SQLException failure) {
      idleTimeout.recordPartialRollback();
      diagnostics.recordError(connection, statement, text, failure);
      throw translateGuardFailure(leading.translateFailure(failure));
    } finally {
      activeStatement = null;
      if (isReusable) {
        releaseStatement(text, statement, script.getParameterCount() > 0);
      } else {
        statement.close();
      }
    }
  }

  /** Returns the update count, or -1 for rows. */
  private int runStatement(PreparedStatement statement, Kind kind, LeadingStatements leading)
      throws SQLException {
    SqliteDriverHooks hooks = kind == Kind.UPDATE_WITH_KEYS ? null : suspendedHooks;
    if (hooks != null) {
      hooks.setEnabled(false);
    }
    try {
      if (kind == Kind.QUERY || !leading.isEmpty()) {
        return leading.readResults(statement, statement.execute())
            ? -1
            : statement.getUpdateCount();
      }
      return statement.executeUpdate(); // sqlite-jdbc's getUpdateCount would be stale.
    } finally {
      if (hooks != null) {
        hooks.setEnabled(true);
      }
    }
  }

  /**
   * Like {@link #executeStatement}, but the server may keep {@code sql} prepared. A transaction
   * must be open, because the pool learns of a lost connection only from its rollback.
   */
  <T extends @Nullable Object> T executeOnServer(
      TableName table, SqlBuilder sql, Kind kind, Session.StatementReader<T> reader)
      throws SQLException {
    if (serverStatements == null || kind == Kind.UPDATE_WITH_KEYS || hasQueryTimeout()) {
      return executeStatement(sql, kind, reader);
    }
    sendLeadingStatements();
    verifyNamespace();
    String text = sql.getText();
    PreparedStatement statement = serverStatements.findStatement(table, text);
    if (statement == null) {
      return executeStatement(sql, kind, reader);
    }
    try {
      sql.bindAll(statement);
      activeStatement = statement;
      int updateCount = -1;
      if (kind == Kind.QUERY) {
        statement.execute();
      } else {
        updateCount = statement.executeUpdate();
      }
      T result = reader.readResults(statement, updateCount);
      if (sql.hasApplicationWrite()) {
        diagnostics.recordStatement(statement, text, /* isQuery= */ false);
      }
      return result;
    } catch (SQLException failure) {
      if (serverStatements.discardStatement(table, text, failure)) {
        return executeStatement(sql, kind, reader);
      }
      diagnostics.recordError(connection, statement, text, failure);
      throw failure;
    } finally {
      activeStatement = null;
    }
  }

  BatchResult executeBatch(List<SqlBuilder> writes, @Nullable List<String> keyColumns)
      throws SQLException {
    String text = applyCodeGuard(writes.get(0).getText(), findCheckedText(writes));
    sendLeadingStatements();
    try (PreparedStatement statement =
        keyColumns == null
            ? connection.prepareStatement(text)
            : keyColumns.isEmpty()
                ? connection.prepareStatement(text, Statement.RETURN_GENERATED_KEYS)
                : connection.prepareStatement(text, keyColumns.toArray(String[]::new))) {
      statement.setQueryTimeout(queryTimeoutSeconds);
      for (SqlBuilder write : writes) {
        write.bindAll(statement);
        statement.addBatch();
      }
      activeStatement = statement;
      BatchResult result =
          new BatchResult(
              Arrays.stream(statement.executeBatch()).boxed().toList(),
              keyColumns == null
                  ? BufferedRows.EMPTY
                  : BufferedRows.readAll(statement.getGeneratedKeys()));
      if (writes.get(0).hasApplicationWrite()) {
        diagnostics.recordStatement(statement, text, /* isQuery= */ false);
      }
      return result;
    } catch (SQLException failure) {
      idleTimeout.recordPartialRollback();
      throw translateGuardFailure(SqlErrors.unwrapBatchFailure(failure));
    } finally {
      activeStatement = null;
    }
  }

  /** Runs {@code sql} without preparing it, and returns whether its last result has a row. */
  boolean executeText(String sql) throws SQLException {
    LeadingStatements leading =
        takeLeadingStatements(hasQueryTimeout() ? null : sql, /* bindsParameters= */ false);
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(queryTimeoutSeconds);
      activeStatement = statement;
      leading.readResults(
          statement, statement.execute(leading.prependTo(new SqlBuilder(sql)).getText()));
      return hasLastRow(statement);
    } catch (SQLException failure) {
      throw leading.translateFailure(failure);
    } finally {
      activeStatement = null;
    }
  }

  PreparedStatement prepareStatement(String sql) throws SQLException {
    return statementCache == null
        ? connection.prepareStatement(sql)
        : statementCache.takeStatement(sql);
  }

  void releaseStatement(String sql, PreparedStatement statement, boolean hasParameters)
      throws SQLException {
    if (statementCache == null) {
      statement.close();
    } else {
      if (hasParameters) {
        statement.clearParameters();
      }
      statementCache.returnStatement(sql, statement);
    }
  }

  /** Returns whether the last result set of the executed {@code statement} has a row. */
  static boolean hasLastRow(Statement statement) throws SQLException {
    boolean hasRow = false;
    do {
      try (ResultSet rows = statement.getResultSet()) {
        hasRow = rows != null && rows.next();
      }
    } while (statement.getMoreResults());
    return hasRow;
  }

  private boolean hasLeadingParameters() {
    for (LeadingStatements.Entry entry : leadingStatements) {
      if (entry.sql().getParameterCount() > 0) {
        return true;
      }
    }
    return false;
  }

  private void addIdleTimeout() throws SQLException {
    SqlBuilder setting = idleTimeout.takeLeadingStatement();
    if (setting != null) {
      leadingStatements.add(new LeadingStatements.Entry(setting, null));
    }
    idleTimeout.sendSessionSetting();
  }
}
