package dev.quorate.jdbc.session;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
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
  private final IdleTimeout idleTimeout;
  private final Diagnostics diagnostics;
  private final List<SqlBuilder> leadingStatements = new ArrayList<>(0);
  private int queryTimeoutSeconds;
  private volatile @Nullable Statement activeStatement;

  StatementSender(
      Connection connection,
      @Nullable StatementCache statementCache,
      IdleTimeout idleTimeout,
      Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    this.connection = connection;
    this.statementCache = statementCache;
    this.idleTimeout = idleTimeout;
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

  /** Sends {@code sql} ahead of the next statement, in its round trip. Only pgJDBC can do that. */
  void addLeadingStatement(SqlBuilder sql) {
    leadingStatements.add(sql);
  }

  void discardLeadingStatements() {
    leadingStatements.clear();
  }

  /** Precedes a statement that this class does not send. */
  void sendLeadingStatements() throws SQLException {
    addIdleTimeout();
    if (!leadingStatements.isEmpty()) {
      SqlBuilder last = leadingStatements.remove(leadingStatements.size() - 1);
      executeStatement(last, Kind.QUERY, (statement, updateCount) -> hasLastRow(statement));
    }
  }

  <T extends @Nullable Object> T executeStatement(
      SqlBuilder sql, Kind kind, Session.StatementReader<T> reader) throws SQLException {
    addIdleTimeout();
    int leadingCount = leadingStatements.size();
    SqlBuilder script = leadingCount == 0 ? sql : prependLeadingStatements(sql);
    String text = script.getText();
    PreparedStatement statement =
        kind == Kind.UPDATE_WITH_KEYS
            ? connection.prepareStatement(text, Statement.RETURN_GENERATED_KEYS)
            : prepareStatement(text);
    boolean isReusable = false;
    try {
      if (queryTimeoutSeconds > 0) {
        statement.setQueryTimeout(queryTimeoutSeconds);
      }
      script.bindAll(statement);
      activeStatement = statement;
      // After executeUpdate, sqlite-jdbc's getUpdateCount is stale.
      int updateCount =
          kind == Kind.QUERY || leadingCount > 0
              ? executeAndSkipResults(statement, leadingCount)
              : statement.executeUpdate();
      T result = reader.readResults(statement, updateCount);
      if (script.hasApplicationWrite()) {
        diagnostics.recordStatement(statement, text, /* isQuery= */ false);
      }
      isReusable = kind != Kind.UPDATE_WITH_KEYS && queryTimeoutSeconds == 0;
      return result;
    } catch (SQLException failure) {
      idleTimeout.recordPartialRollback();
      throw failure;
    } finally {
      activeStatement = null;
      if (isReusable) {
        releaseStatement(text, statement);
      } else {
        statement.close();
      }
    }
  }

  /** Runs {@code sql} without preparing it, and returns whether its last result has a row. */
  boolean executeText(String sql) throws SQLException {
    sendLeadingStatements();
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(queryTimeoutSeconds);
      activeStatement = statement;
      statement.execute(sql);
      return hasLastRow(statement);
    } finally {
      activeStatement = null;
    }
  }

  PreparedStatement prepareStatement(String sql) throws SQLException {
    return statementCache == null
        ? connection.prepareStatement(sql)
        : statementCache.takeStatement(sql);
  }

  void releaseStatement(String sql, PreparedStatement statement) throws SQLException {
    if (statementCache == null) {
      statement.close();
    } else {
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

  private static int executeAndSkipResults(PreparedStatement statement, int resultCount)
      throws SQLException {
    statement.execute();
    for (int index = 0; index < resultCount; index++) {
      statement.getMoreResults();
    }
    return statement.getUpdateCount();
  }

  private void addIdleTimeout() throws SQLException {
    SqlBuilder setting = idleTimeout.takeLeadingStatement();
    if (setting != null) {
      leadingStatements.add(setting);
    }
    idleTimeout.sendSessionSetting();
  }

  private SqlBuilder prependLeadingStatements(SqlBuilder sql) {
    SqlBuilder script = new SqlBuilder("");
    for (SqlBuilder leading : leadingStatements) {
      script.appendSql(leading).appendText("; ");
    }
    leadingStatements.clear();
    return script.appendSql(sql);
  }
}
