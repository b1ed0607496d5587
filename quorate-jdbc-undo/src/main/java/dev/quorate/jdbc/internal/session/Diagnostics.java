package dev.quorate.jdbc.internal.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls.FoundRowsEffect;
import dev.quorate.jdbc.internal.sql.FunctionCalls;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the server reported about the application's last statement. The wrapper's own statements
 * overwrite the server's copy, so the application's questions are answered from this one.
 */
public final class Diagnostics {
  /** The user variable that the wrapper assigns inside an application's upsert. */
  public static final String COUNTER_VARIABLE = "@quorate_conflict_count";

  /** Occurs in MySQL's deprecation warning for that assignment. */
  private static final String ASSIGNMENT_WARNING_TEXT = "Setting user variables within expressions";

  private static final Pattern SHOW_WARNINGS =
      Pattern.compile("(?i)\\s*SHOW\\s+(WARNINGS|ERRORS)(?:\\s+LIMIT\\s+(\\d{1,9}))?[\\s;]*");
  private static final Pattern SHOW_WARNING_COUNT =
      Pattern.compile("(?i)\\s*SHOW\\s+COUNT[\\s(*)]+(WARNING|ERROR)S[\\s;]*");

  private static final int MAX_LATER_STATEMENT_COUNT = 16;

  /** Replaces the statements beyond that limit; its effect is {@code UNKNOWN}. */
  private static final CountedStatement UNKNOWN_STATEMENT = new CountedStatement("", -1);

  private record CountedStatement(String sql, long updateCount) {}

  private final Dialect dialect;
  private @Nullable SQLWarning warnings;
  private @Nullable BufferedRows warningRows;

  /** The error among {@link #warningRows}, or 0. */
  private int errorCode;

  /** Whether a database transaction has ended since the last call's result. */
  private boolean hasEndedTransaction;

  /** Whether statements of the wrapper have followed the error of the last call. */
  private boolean mayHaveLostError;

  private @Nullable Long rowCount;
  private @Nullable Long foundRowCount;

  /** Whether the server's own {@code FOUND_ROWS()} describes the application's last query. */
  private boolean hasServerFoundRowCount;

  /** The statements since {@link #foundRowCount} was set. They are parsed only on demand. */
  private final List<CountedStatement> laterStatements = new ArrayList<>(0);

  private boolean hasGeneratedKey;

  Diagnostics(Dialect dialect) {
    this.dialect = dialect;
  }

  /** Directly follows the execution of {@code sql}, whose result must be fully fetched. */
  public void recordStatement(Statement statement, String sql, boolean isQuery)
      throws SQLException {
    warnings = statement.getWarnings();
    if (!dialect.hasDiagnosticsArea()) {
      return;
    }
    clearConditions();
    if (warnings != null) {
      readConditions(statement.getConnection(), sql);
    }
    if (isQuery) {
      recordQuery();
      foundRowCount =
          DiagnosticCalls.mayContain(sql, "sql_calc_found_rows")
              ? Long.valueOf(Queries.queryString(statement.getConnection(), "SELECT FOUND_ROWS()"))
              : null;
    }
  }

  /** Directly follows the {@code failure} of {@code sql}, whose conditions a rollback clears. */
  public void recordError(
      Connection connection, Statement statement, String sql, SQLException failure)
      throws SQLException {
    clearConditions();
    if (!dialect.hasDiagnosticsArea()
        || failure.getErrorCode() <= 0
        || dialect.classifyFailure(failure) == FailureKind.CONNECTION) {
      return;
    }
    try {
      if (statement.getMaxRows() != 0) {
        return; // Connector/J would first reset the limit by a SET, which clears the conditions.
      }
      recordInternalQuery();
      readConditions(connection, sql);
      errorCode = failure.getErrorCode();
    } catch (SQLException queryFailure) {
      if (dialect.classifyFailure(queryFailure) == FailureKind.CONNECTION
          && !connection.isClosed()) {
        queryFailure.addSuppressed(failure);
        throw queryFailure; // The driver may have replaced the session.
      }
      failure.addSuppressed(queryFailure);
    }
  }

  private void readConditions(Connection connection, String sql) throws SQLException {
    try (Statement query = connection.createStatement()) {
      warningRows = BufferedRows.readAll(query.executeQuery("SHOW WARNINGS"));
    }
    if (sql.contains(COUNTER_VARIABLE)) {
      warnings = removeAssignmentWarning(warnings);
      List<List<BufferedRows.Cell>> rows = warningRows.rows();
      rows.stream()
          .filter(row -> String.valueOf(row.get(2).text()).contains(ASSIGNMENT_WARNING_TEXT))
          .findFirst()
          .ifPresent(rows::remove);
    }
    warningRows = warningRows.rows().isEmpty() ? null : warningRows;
  }

  private void clearConditions() {
    warningRows = null;
    errorCode = 0;
  }

  /** Follows a query of the application, also one whose result is streamed. */
  public void recordQuery() {
    foundRowCount = null;
    hasServerFoundRowCount = true;
  }

  /**
   * Follows the call of a query, but not its replay, after which the later statements still count.
   */
  public void clearLaterStatements() {
    laterStatements.clear();
  }

  /** Continues {@code previous}, whose session a wait has released. A replay restores the count. */
  public void copyLaterStatements(Diagnostics previous) {
    laterStatements.addAll(previous.laterStatements);
  }

  /** Precedes a query of the wrapper after which the application may call {@code FOUND_ROWS()}. */
  public void saveFoundRowCount(Connection connection) throws SQLException {
    if (dialect.hasDiagnosticsArea() && hasServerFoundRowCount && foundRowCount == null) {
      foundRowCount = Long.valueOf(Queries.queryString(connection, "SELECT FOUND_ROWS()"));
    }
    recordInternalQuery();
  }

  /** Follows a query of the wrapper, which replaces the server's {@code FOUND_ROWS()}. */
  public void recordInternalQuery() {
    hasServerFoundRowCount = false;
  }

  /** Follows {@code sql}, a statement of the application that is not a query. */
  public void recordUpdate(String sql, long updateCount) {
    hasServerFoundRowCount = false;
    if (laterStatements.size() == MAX_LATER_STATEMENT_COUNT) {
      laterStatements.clear();
      laterStatements.add(UNKNOWN_STATEMENT);
    }
    if (dialect.hasDiagnosticsArea()) {
      laterStatements.add(new CountedStatement(sql, updateCount));
    }
  }

  /** Returns the count of the last query if that has SQL_CALC_FOUND_ROWS. */
  public @Nullable Long getFoundRowCount() {
    return foundRowCount;
  }

  public void recordGeneratedKey() {
    hasGeneratedKey = true;
  }

  /** Returns whether the open transaction has set the session's last generated key. */
  public boolean hasGeneratedKey() {
    return hasGeneratedKey;
  }

  void endTransaction() {
    hasGeneratedKey = false;
    hasEndedTransaction = true;
  }

  /** Follows a successful call. {@code count} is -1 after a query. */
  public void recordRowCount(long count) {
    rowCount = count;
    hasEndedTransaction = false;
    mayHaveLostError = false;
    if (errorCode != 0) {
      clearConditions();
    }
  }

  /**
   * Precedes a write by {@code execute} or {@code executeBatch}. Connector/J then asks the server
   * whether the session is read-only, unless its settings say otherwise, and that query is counted.
   */
  public void recordReadOnlyCheck(Connection connection) throws SQLException {
    Queries.executeSql(connection, "DO 0");
    connection.isReadOnly();
    if (Queries.queryString(connection, "SELECT ROW_COUNT()").equals("-1")) {
      rowCount = -1L;
    }
  }

  /** Follows a call that reports {@code failure} to the application. */
  public void recordFailure(SQLException failure) {
    hasServerFoundRowCount = false;
    rowCount = -1L;
    warnings = null;
    if (errorCode == 0 || errorCode != failure.getErrorCode()) {
      clearConditions();
    }
    mayHaveLostError =
        dialect.hasDiagnosticsArea()
            && failure.getErrorCode() > 0
            && (hasEndedTransaction || warningRows != null);
    hasEndedTransaction = false;
  }

  /** Refuses {@code sql} if it asks the server for an error that the wrapper has cleared there. */
  public void verifyConditions(String sql, Connection connection) throws SQLException {
    if (mayHaveLostError
        && DiagnosticCalls.readsConditions(sql, dialect.getSyntax())
        && Queries.queryString(connection, "SHOW COUNT(*) ERRORS").equals("0")) {
      throw SqlErrors.createRefusal(
          "this query of a failed statement's conditions, which its own statements have cleared;"
              + " read the SQLException instead");
    }
  }

  /** Returns the warnings of the last statement, once. */
  public @Nullable SQLWarning takeWarnings() {
    SQLWarning taken = warnings;
    warnings = null;
    return taken;
  }

  /** Returns the result of {@code sql} if it shows or counts the conditions, and there are any. */
  public @Nullable BufferedRows findResult(String sql) {
    if (warningRows == null) {
      return null;
    }
    Matcher matcher = SHOW_WARNING_COUNT.matcher(sql);
    if (matcher.matches()) {
      String level = matcher.group(1).toLowerCase(Locale.ROOT);
      long conditionCount = selectConditions(level.equals("error")).rows().size();
      return BufferedRows.createKeys("@@session." + level + "_count", List.of(conditionCount));
    }
    matcher = SHOW_WARNINGS.matcher(sql);
    if (!matcher.matches()) {
      return null;
    }
    long limit = matcher.group(2) == null ? Long.MAX_VALUE : Long.parseLong(matcher.group(2));
    return selectConditions(matcher.group(1).equalsIgnoreCase("ERRORS")).selectRows(0, limit);
  }

  private BufferedRows selectConditions(boolean selectsOnlyErrors) {
    BufferedRows conditions = requireNonNull(warningRows);
    return new BufferedRows(
        conditions.columns(),
        conditions.rows().stream()
            .filter(row -> !selectsOnlyErrors || "Error".equals(row.get(0).text()))
            .toList());
  }

  /** Returns {@code sql} with the values of {@code ROW_COUNT()} and the like in their place. */
  public String substituteValues(String sql, Connection connection) throws SQLException {
    String text = sql;
    if (warningRows != null) {
      long errorCount = selectConditions(/* selectsOnlyErrors= */ true).rows().size();
      text = substituteValue(text, DiagnosticCalls.ERROR_COUNT, errorCount);
      text = substituteValue(text, DiagnosticCalls.WARNING_COUNT, (long) warningRows.rows().size());
    }
    text = substituteFoundRowCount(text, connection);
    return substituteValue(text, DiagnosticCalls.ROW_COUNT, rowCount);
  }

  private String substituteFoundRowCount(String sql, Connection connection) throws SQLException {
    if (substituteValue(sql, DiagnosticCalls.FOUND_ROWS, 0L).equals(sql)) {
      return sql;
    }
    Long count = foundRowCount;
    for (CountedStatement later : laterStatements) {
      FoundRowsEffect effect =
          DiagnosticCalls.classifyFoundRowsEffect(later.sql, dialect.getSyntax());
      if (effect == FoundRowsEffect.UNKNOWN) {
        count = null;
      } else if (effect == FoundRowsEffect.SINGLE_TABLE_UPDATE && dialect.setsFoundRowsInUpdate()) {
        boolean isMatchCount = later.updateCount >= 0 && dialect.countsUnchangedRows(connection);
        count = isMatchCount ? Long.valueOf(later.updateCount) : null;
      }
    }
    if (count == null
        && (!hasServerFoundRowCount
            || DiagnosticCalls.mayFollowCaptureQueries(sql, dialect.getSyntax())
            || mayFollowCatalogQueries(sql))) {
      throw SqlErrors.createRefusal(
          "FOUND_ROWS(), whose value its own queries have replaced; call it directly after a query"
              + " with SQL_CALC_FOUND_ROWS on the same connection");
    }
    return substituteValue(sql, DiagnosticCalls.FOUND_ROWS, count);
  }

  /** The wrapper looks up the tables and stored functions of a statement before it runs. */
  private boolean mayFollowCatalogQueries(String sql) throws SQLException {
    FunctionCalls names = FunctionCalls.findCalls(sql, dialect.getSyntax());
    StoredCode storedCode = requireNonNull(dialect.getStoredCode());
    return !names.relations().isEmpty()
        || names.calls().stream()
            .anyMatch(
                call ->
                    !call.isPlain()
                        || !storedCode.isBuiltInFunction(
                            dialect.foldIdentifier(call.name()), call.hasArguments()));
  }

  private String substituteValue(String sql, String name, @Nullable Long value)
      throws SQLException {
    return value == null || !dialect.hasDiagnosticsArea()
        ? sql
        : DiagnosticCalls.substituteValue(sql, dialect.getSyntax(), name, value);
  }

  /** Returns the chain from {@code first} on, without the warning that the wrapper has caused. */
  private static @Nullable SQLWarning removeAssignmentWarning(@Nullable SQLWarning first) {
    if (first == null) {
      return null;
    } else if (String.valueOf(first.getMessage()).contains(ASSIGNMENT_WARNING_TEXT)) {
      return first.getNextWarning();
    }
    SQLWarning copy = new SQLWarning(first.getMessage(), first.getSQLState(), first.getErrorCode());
    copy.setNextWarning(removeAssignmentWarning(first.getNextWarning()));
    return copy;
  }
}
