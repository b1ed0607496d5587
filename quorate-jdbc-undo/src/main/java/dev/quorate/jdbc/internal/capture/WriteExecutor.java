package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.ImageFormat;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TriggerEffects;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.core.ResultReader;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.UndoLimits;
import dev.quorate.jdbc.internal.dialect.ValidityCondition;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.DefinitionLocks.CheckedWrite;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends a write, with one RETURNING clause for both the after images and the application. */
final class WriteExecutor {
  private static final Pattern UPDATE_OR_DELETE = Pattern.compile("(?i)\\s*(UPDATE|DELETE)\\b");

  /** A write's result for the application, and the after images if they were asked for. */
  record Outcome(WriteResult result, List<Tuple> images) {}

  @FunctionalInterface
  private interface WriteSender<T> {
    T sendWrite() throws SQLException;
  }

  private static final Pattern ALIAS_CLAUSE = Pattern.compile("(?i)WITH\\s*\\([^)]*\\)");

  private WriteExecutor() {}

  /** Returns the {@code WITH (OLD AS name)} that starts {@code returningList}, or an empty text. */
  static String findAliasClause(String returningList) {
    if (!returningList.regionMatches(true, 0, "WITH", 0, "WITH".length())) {
      return "";
    }
    Matcher clause = ALIAS_CLAUSE.matcher(returningList);
    return clause.lookingAt() ? clause.group() : "";
  }

  /** Returns the list that the application expects back, by its own clause or its driver's. */
  static SqlFragment getReturningList(Dialect dialect, SqlFragment ownList, KeyRequest keyRequest) {
    if (!ownList.isEmpty()
        || !keyRequest.isRequested()
        || !dialect.returnsAllColumnsAsGeneratedKeys()) {
      return ownList;
    }
    List<String> names = keyRequest.columnNames();
    return new SqlFragment(
        names.isEmpty() || names.contains("*")
            ? "*"
            : names.stream().map(dialect::quoteIdentifier).collect(Collectors.joining(", ")),
        List.of());
  }

  /**
   * Appends the RETURNING clause to {@code sql}, if one is needed, and executes it. The separator
   * column holds a condition on each row, because the table's lock does not block all DDL.
   */
  static Outcome executeWrite(
      Capture capture,
      SqlBuilder sql,
      Table table,
      boolean returnsImages,
      SqlFragment returningList,
      Parameters parameters)
      throws SQLException {
    return executeWrite(capture, sql, table, "", returnsImages, returningList, parameters);
  }

  /** For a statement in which {@code qualifier} must precede the columns of {@code table}. */
  static Outcome executeWrite(
      Capture capture,
      SqlBuilder sql,
      Table table,
      String qualifier,
      boolean returnsImages,
      SqlFragment returningList,
      Parameters parameters)
      throws SQLException {
    Session session = capture.getSession();
    ValidityCondition condition = table.getMetadata().validityCondition();
    Outcome outcome;
    sql.markApplicationWrite();
    session.getWriteCounter().prepareForFailure();
    if (!returnsImages && returningList.isEmpty() && condition == null) {
      outcome =
          new Outcome(
              sendWrite(capture, () -> new WriteResult(session.executeUpdate(sql), null)),
              List.of());
    } else {
      boolean hasSeparator = condition != null || !returningList.isEmpty();
      ResultReader<Outcome> reader =
          rows -> {
            if (rows == null) { // MariaDB, if the predicate of a DELETE is constantly false.
              return new Outcome(
                  new WriteResult(0, returningList.isEmpty() ? null : BufferedRows.EMPTY),
                  List.of());
            } else if (returnsImages) {
              capture.markWritten();
              table.getImageFormat().checkShape(rows, hasSeparator);
            }
            return readOutcome(capture, rows, table, returnsImages, !returningList.isEmpty());
          };
      CheckedWrite<Outcome> write =
          check -> {
            String aliasClause = findAliasClause(returningList.text());
            SqlFragment items =
                new SqlFragment(
                    returningList.text().substring(aliasClause.length()),
                    returningList.parameterIndexes());
            StringJoiner selections = new StringJoiner(", ", " RETURNING " + aliasClause, "");
            if (returnsImages) {
              selections.add(table.getImageFormat().getSelection());
            }
            if (hasSeparator) {
              String separator = condition == null ? "1" : condition.formatRowCondition(qualifier);
              String deleteCondition = scheduleDeleteCondition(capture, table, sql);
              selections.add(
                  (check == null ? "" : check + " AND ")
                      + (deleteCondition == null ? "" : deleteCondition + " AND ")
                      + separator
                      + " AS "
                      + ImageFormat.SEPARATOR_LABEL);
            }
            // MariaDB accepts an unqualified asterisk only at the start of the list.
            boolean needsTableName =
                session.getDialect().hasDiagnosticsArea() && returningList.text().startsWith("*");
            String prefix =
                needsTableName
                    ? session.getDialect().quoteIdentifier(table.getName().name()) + "."
                    : "";
            sql.appendText(selections.toString()).appendFragment(", " + prefix, items, parameters);
            return session.executeQuery(sql, reader);
          };
      outcome =
          sendWrite(
              capture,
              () -> session.getDefinitionLocks().runCheckedWrite(table.getMetadata(), write));
    }
    capture.countWrittenRows(outcome.result().updateCount());

    // Without a counted row only a trigger can have written.
    if (outcome.result().updateCount() > 0 || table.hasTriggers()) {
      capture.markWritten();
    }
    return outcome;
  }

  /** Executes {@code sql} without RETURNING, and returns the driver's own generated keys. */
  static WriteResult executeWithGeneratedKeys(Capture capture, SqlBuilder sql, Table table)
      throws SQLException {
    Session.StatementReader<WriteResult> reader =
        (write, updateCount) -> {
          if (updateCount > 0 || table.hasTriggers()) {
            capture.markWritten();
          }
          return new WriteResult(updateCount, BufferedRows.readAll(write.getGeneratedKeys()));
        };
    return sendWrite(
        capture,
        () -> capture.getSession().executeWithGeneratedKeys(sql.markApplicationWrite(), reader));
  }

  /**
   * Only an error code of the server proves that a write has failed. Connector/J reports a timeout
   * or a cancellation even if the server has completed the statement.
   */
  private static <T> T sendWrite(Capture capture, WriteSender<T> sender) throws SQLException {
    boolean hasErrorCodes = capture.getSession().getDialect().hasDiagnosticsArea();
    try {
      return sender.sendWrite();
    } catch (SQLException failure) {
      if (hasErrorCodes && failure.getErrorCode() <= 0) {
        capture.markWritten();
      }
      throw failure;
    }
  }

  /** Returns a condition that fails unless the row of {@code labelSql} is one of {@code images}. */
  static SqlBuilder composeGuard(
      Dialect dialect, Table table, String labelSql, List<Tuple> images) {
    return composeGuard(dialect, table, labelSql, images, new SqlBuilder(""));
  }

  /** Also accepts a row that matches one of {@code alternatives}, each of which starts with OR. */
  static SqlBuilder composeGuard(
      Dialect dialect, Table table, String labelSql, List<Tuple> images, SqlBuilder alternatives) {
    ColumnList key = table.getKey();
    // The server would evaluate a constant before it meets any row.
    String condition = "%1$s.%2$s <> %1$s.%2$s".formatted(labelSql, key.getColumnSql(0));
    if (!images.isEmpty()) {
      condition += " OR " + key.formatPredicate(dialect, labelSql + ".", key, images.size());
    }
    SqlBuilder guard =
        new SqlBuilder(
            dialect.getAssertion().template().formatSql(condition + alternatives.getText()));
    images.forEach(image -> key.bindValues(guard, key.selectValues(image)));
    return guard.addBindings(alternatives);
  }

  private static Outcome readOutcome(
      Capture capture, ResultSet rows, Table table, boolean hasImages, boolean hasReturningList)
      throws SQLException {
    ImageFormat format = table.getImageFormat();
    int separatorIndex = hasImages ? format.getResultColumnCount() + 1 : 1;
    BufferedRows returned =
        hasReturningList ? BufferedRows.describeColumns(rows, separatorIndex + 1) : null;
    List<Tuple> images = new ArrayList<>();
    long rowCount = 0;
    for (; rows.next(); rowCount++) {
      capture.markWritten();
      if (table.getMetadata().validityCondition() != null && !rows.getBoolean(separatorIndex)) {
        throw new StaleSchemaException(table.getName());
      }
      if (hasImages) {
        images.add(format.readImage(rows));
      }
      if (returned != null) {
        returned.addCurrentRow(rows, separatorIndex + 1);
      }
    }
    return new Outcome(new WriteResult(rowCount, returned), images);
  }

  /**
   * RETURNING omits the changes of AFTER triggers, which need a statement of their own for them.
   */
  static boolean returnsFinalRows(Table table) {
    TriggerEffects triggers = table.getPolicy().triggers();
    return !table.hasTriggers() || (triggers.onlyAssignColumns() && !triggers.assignAfterWrite());
  }

  /**
   * Like {@link #findDeleteCondition}, but leaves the condition that all tables share to the
   * commit, if that can probably carry it.
   */
  private static @Nullable String scheduleDeleteCondition(
      Capture capture, Table table, SqlBuilder write) throws SQLException {
    String condition = findDeleteCondition(capture, table, write);
    Session session = capture.getSession();
    // A statement with a guard is replayable, and under READ COMMITTED.
    if (!UndoLimits.NO_PUBLICATION_SQL.equals(condition) || !session.hasCodeGuard()) {
      return condition;
    }
    session
        .getWrittenTables()
        .addCommitCondition(table.getMetadata(), UndoLimits.NO_PUBLICATION_SQL);
    return null;
  }

  private static boolean isUpdateOrDelete(String sql) {
    // Most writes are recognized by their first letter.
    return !sql.regionMatches(true, 0, "I", 0, 1) && UPDATE_OR_DELETE.matcher(sql).lookingAt();
  }

  /** Returns the condition that {@code write} must verify if its undo may delete rows, or null. */
  static @Nullable String findDeleteCondition(Capture capture, Table table, SqlBuilder write) {
    String condition = table.getMetadata().undoLimits().deleteCondition();
    return condition == null
            || capture.getBranch() == null
            || (table.hasKey() && isUpdateOrDelete(write.getText()))
        ? null
        : condition;
  }
}
