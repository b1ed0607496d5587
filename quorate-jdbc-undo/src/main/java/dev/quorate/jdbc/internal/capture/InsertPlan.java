package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TriggerEffects;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.DiagnosticCalls;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs an insert that changes no existing row, as one statement. The inserted rows come from
 * RETURNING, or else from a query whose result must have as many rows as the insert has counted.
 */
final class InsertPlan implements Plan.Write {
  private static final Pattern QUOTED_COLUMN = Pattern.compile("'(?:[^']*\\.)?([^'.]+)'");

  /** ER_UNKNOWN_TABLE, for the qualifier of a column. */
  private static final int UNKNOWN_QUALIFIER = 1109;

  private final Insert statement;
  private final Table table;
  private final Dialect dialect;
  private final InsertRows rows;
  private final ConflictFinder conflicts;
  private final @Nullable SourceQuery sourceQuery;
  private volatile @Nullable Map<String, String> defaults;

  /** For a statement with VALUES or SET. */
  InsertPlan(Insert statement, Table table, Dialect dialect) throws SQLException {
    this(statement, table, dialect, null);
  }

  InsertPlan(Insert statement, Table table, Dialect dialect, @Nullable SourceQuery sourceQuery)
      throws SQLException {
    this.sourceQuery = sourceQuery;
    this.statement = statement;
    this.table = table;
    this.dialect = dialect;
    rows = new InsertRows(statement, table, dialect);
    conflicts = new ConflictFinder(table, dialect);
  }

  InsertRows getRows() {
    return rows;
  }

  ConflictFinder getConflictFinder() {
    return conflicts;
  }

  InsertRewriter createRewriter() {
    return new InsertRewriter(statement, table, rows, dialect);
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    for (InsertRow row : statement.rows()) {
      Tuple image = rows.computeImage(row, parameters);
      table.getLockKeyFormat().addLocks(null, image, capture.getLocks());
      table.getMarkFormat().predictMarks(null, image, capture.getLocks());
    }
  }

  @Override
  public Plan.Write createReplayPlan(WriteResult result) throws SQLException {
    // PostgreSQL's lastval() would not follow an explicit key.
    boolean keepsKeys =
        !result.counterValues().isEmpty()
            && (result.rows() != null || !dialect.returnsAllColumnsAsGeneratedKeys());
    return keepsKeys
        ? new InsertPlan(
            createRewriter().assignCounterValues(result.counterValues(), result.lastInsertId()),
            table,
            dialect)
        : this;
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    capture.beginStatement();
    Outcome outcome = executeInsert(capture, parameters, keyRequest);
    recordInserts(capture, outcome.images());
    List<Long> counterValues = listCounterValues(outcome.images(), parameters);
    recordNewRows(
        capture,
        outcome.images(),
        counterValues.isEmpty() ? -1 : InsertedRowFinder.findCounterColumn(table));
    if (!counterValues.isEmpty()) {
      capture.getSession().getDiagnostics().recordGeneratedKey();
    }
    WriteResult result = addGeneratedKeys(outcome, keyRequest);
    return new WriteResult(result.updateCount(), result.rows(), counterValues);
  }

  @Override
  public List<WriteResult> executeBatch(
      Capture capture, List<Parameters> entries, KeyRequest keyRequest) throws SQLException {
    if (entries.size() == 1) {
      return List.of(execute(capture, entries.get(0), keyRequest));
    }
    Session session = capture.getSession();
    InsertBatch batch = new InsertBatch(this, statement, table, dialect);
    boolean isOneStatement =
        sourceQuery == null
            && !keyRequest.isRequested()
            && InsertedRowFinder.findCounterColumn(table) >= 0
            && dialect.sendsInsertBatchInBulk(session.getConnectionForSettings());
    // The batch requests the generated keys, for which the driver sends separate statements.
    List<WriteResult> results =
        isOneStatement && DiagnosticCalls.mayContain(statement.source().text(), "last_insert_id")
            ? null
            : batch.executeBatch(capture, entries, keyRequest);
    if (!isOneStatement) {
      return results != null
          ? results
          : Plan.Write.super.executeBatch(capture, entries, keyRequest);
    } else if (results == null) {
      results =
          LastInsertId.executeAsOneStatement(
              capture, table, entries, entry -> execute(capture, entry, keyRequest));
    } else if (!results.get(0).counterValues().isEmpty()) {
      LastInsertId.assignValue(session, results.get(0).counterValues().get(0));
    }
    return LastInsertId.deferToLastEntry(session, results);
  }

  /** Returns nothing unless the counter has generated a value for each row of VALUES. */
  private List<Long> listCounterValues(List<Tuple> images, Parameters parameters)
      throws SQLException {
    int columnIndex = InsertedRowFinder.findCounterColumn(table);
    if (columnIndex < 0
        || images.size() != statement.rows().size()
        || statement.table().alias() != null) {
      return List.of();
    }
    List<Long> values = new ArrayList<>(images.size());
    for (InsertRow row : statement.rows()) {
      if (rows.findSource(rows.getOperand(row, columnIndex), columnIndex, parameters)
              != ProposedRow.Source.AUTO_INCREMENT
          || !(images.get(values.size()).getValue(columnIndex) instanceof Long value)) {
        return List.of();
      }
      values.add(value);
    }
    return List.copyOf(values);
  }

  private Outcome executeInsert(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    if (statement.conflictAction() == ConflictAction.SKIP) {
      // A skipped row must not be one that is yet to be undone.
      predictLocks(capture, parameters, false);
    }
    SqlBuilder sql =
        rows.composeHead(parameters).appendFragment(" ", statement.conflictClause(), parameters);
    if (!dialect.supportsReturning(WriteKind.INSERT) || needsDriverKeys(keyRequest)) {
      return executeAndFind(capture, sql, parameters, keyRequest);
    }
    // SQLite's definitions are verified before the write, and its RETURNING fills a temporary
    // table.
    boolean mayDefer = capture.mayDeferWrite(table);
    Tuple image = mayDefer || dialect.hasSchemaVersion() ? computeOnlyImage(parameters) : null;
    if (image == null) {
      return executeReturning(capture, sql, parameters, keyRequest);
    }
    WriteResult result =
        mayDefer
            ? capture.deferWrite(sql)
            : WriteExecutor.executeWrite(capture, sql, table, false, SqlFragment.EMPTY, parameters)
                .result();
    checkRowCount(1, result.updateCount());
    return new Outcome(result, List.of(image));
  }

  List<ProposedRow> listProposedRows(Session session, Parameters parameters) throws SQLException {
    return sourceQuery != null
        ? sourceQuery.readProposedRows(session, parameters)
        : rows.listProposedRows(parameters);
  }

  /**
   * Returns the statement with a known key in each row, or null if a value is missing or invalid.
   * If the database accepts that statement, its rows are not found, and it is refused.
   */
  InsertRewriter.@Nullable BoundInsert evaluateKeys(Session session, Parameters parameters)
      throws SQLException {
    if (statement.rows().isEmpty()) {
      throw SqlErrors.createRefusal(
          "INSERT ... SELECT with a default in the key of "
              + table
              + ", or a volatile expression, on a database without RETURNING");
    }
    Map<String, String> currentDefaults = getDefaults(session);
    for (InsertRow row : statement.rows()) {
      for (int columnIndex : table.getKey().streamIndexes().toArray()) {
        String sql = currentDefaults.get(table.getColumn(columnIndex).name());
        if (row.values().size() != statement.rows().get(0).values().size()
            || (sql == null && rows.getOperand(row, columnIndex) instanceof Operand.Default)) {
          return null;
        }
      }
    }
    try {
      return createRewriter().evaluateKeys(session, parameters, currentDefaults);
    } catch (SQLException failure) {
      throw lacksColumnOfTable(failure)
          ? SqlErrors.createRefusal(
              "an insert into " + table + " with a key that refers to a column of the new row")
          : failure;
    }
  }

  private boolean lacksColumnOfTable(SQLException failure) {
    Matcher matcher = QUOTED_COLUMN.matcher(String.valueOf(failure.getMessage()));
    if (!matcher.find()) {
      return false;
    } else if (failure.getErrorCode() == UNKNOWN_QUALIFIER) {
      return matcher.group(1).equalsIgnoreCase(table.getMetadata().name().name());
    }
    return "42S22".equals(failure.getSQLState())
        && table.findColumn(new Identifier(matcher.group(1), false)) >= 0;
  }

  Outcome executeReturning(
      Capture capture, SqlBuilder sql, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    SqlFragment returningList =
        WriteExecutor.getReturningList(dialect, statement.returningList(), keyRequest);
    Outcome outcome =
        WriteExecutor.executeWrite(capture, sql, table, true, returningList, parameters);
    if (WriteExecutor.returnsFinalRows(table)) {
      return outcome;
    }
    List<Tuple> keys = table.selectKeys(outcome.images()).stream().distinct().toList();
    List<Tuple> images = table.lockRows(capture.getSession(), keys);
    checkRowCount(images.size(), keys.size());
    return new Outcome(outcome.result(), images);
  }

  void recordInserts(Capture capture, List<Tuple> images) throws SQLException {
    for (Tuple image : images) {
      capture.recordRow(table, null, image);
    }
  }

  /** See {@link InsertedRows}. A trigger may replace the value of the counter. */
  void recordNewRows(Capture capture, List<Tuple> images, int counterIndex) {
    if (statement.conflictAction() == ConflictAction.FAIL) {
      TriggerEffects triggers = table.getPolicy().triggers();
      boolean mayBeAssigned =
          triggers.mayAssignOtherColumns() || triggers.assignedColumns().contains(counterIndex);
      capture
          .getInsertedRows()
          .add(new InsertedRows(table, images, mayBeAssigned ? -1 : counterIndex));
    }
  }

  /** Answers a request for generated keys from the images, unless RETURNING has. */
  WriteResult addGeneratedKeys(Outcome outcome, KeyRequest keyRequest) {
    if (!keyRequest.isRequested() || outcome.result().rows() != null) {
      return outcome.result();
    }
    int lastIndex = table.getColumnCount() - 1;
    int columnIndex =
        table.getColumn(lastIndex).hasTrait(Trait.ROW_ID)
            ? lastIndex
            : InsertedRowFinder.findCounterColumn(table);
    if (columnIndex < 0) {
      return outcome.result();
    }
    return new WriteResult(
        outcome.result().updateCount(),
        BufferedRows.createKeys(
            dialect.getGeneratedKeyLabel(table.getColumn(columnIndex)),
            outcome.images().stream().map(image -> image.getValue(columnIndex)).toList()));
  }

  /** Fails unless the queries after the write have found exactly the rows that it inserted. */
  void checkRowCount(long foundCount, long expectedCount) throws SQLException {
    if (foundCount > expectedCount) {
      throw ConcurrentInsertException.forTable(table);
    } else if (foundCount < expectedCount) {
      throw createMissingRowFailure();
    }
  }

  /** Another attempt helps if the date, or the result of the statement's query, has changed. */
  SQLException createMissingRowFailure() {
    return new ConcurrentInsertException(
        SqlErrors.createRefusal(
            "an insert into " + table + " whose key the database or a trigger changes"));
  }

  /** Which keys of several rows a driver returns depends on its settings. */
  private boolean needsDriverKeys(KeyRequest keyRequest) {
    return keyRequest.isRequested()
        && statement.rows().size() > 1
        && statement.returningList().isEmpty()
        && !dialect.supportsReturning(WriteKind.UPSERT);
  }

  /** Returns the one row that the statement inserts, or null if only the database knows it. */
  private @Nullable Tuple computeOnlyImage(Parameters parameters) throws SQLException {
    if (statement.rows().size() != 1
        || statement.conflictAction() != ConflictAction.FAIL
        || !statement.returningList().isEmpty()
        || rows.hasRepeatedColumn()
        || table.hasTriggers()) {
      return null;
    }
    Tuple image = rows.computeImage(statement.rows().get(0), parameters);
    return image.containsValue(Parameters.UNKNOWN_VALUE) ? null : image;
  }

  private Outcome executeAndFind(
      Capture capture, SqlBuilder sql, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    Tuple image = computeOnlyImage(parameters);
    InsertedRowFinder finder =
        new InsertedRowFinder(statement, table, conflicts, listProposedRows(session, parameters));
    InsertRewriter.BoundInsert evaluated =
        finder.canFindAllRows() ? null : evaluateKeys(session, parameters);
    if (evaluated != null) {
      return new InsertPlan(evaluated.statement(), table, dialect)
          .executeInsert(capture, evaluated.parameters(), keyRequest);
    }
    boolean insertsAllOrNone =
        statement.rows().size() == 1
            || (!statement.rows().isEmpty() && statement.conflictAction() == ConflictAction.FAIL);
    // Without a branch, the images only serve to compute locks.
    boolean needsImages =
        table.hasKey() || capture.getBranch() != null || table.getLockKeyFormat().hasValueKeys();
    if (!needsImages) {
      return new Outcome(
          WriteExecutor.executeWithGeneratedKeys(capture, sql, table).selectKeys(keyRequest),
          List.of());
    }
    List<Tuple> existing =
        image != null || (insertsAllOrNone && !finder.mayMatchOlderRows())
            ? List.of()
            : finder.findKnownRows(session);
    finder.excludeLaterInserts(session);
    sql.appendFragment(
        " RETURNING ", statement.returningList(), parameters); // For the server's error.
    WriteResult result = WriteExecutor.executeWithGeneratedKeys(capture, sql, table);
    List<Tuple> images =
        image != null
            ? List.of(image)
            : finder.findInsertedRows(
                session,
                existing,
                result,
                result.updateCount(),
                insertsAllOrNone && statement.conflictAction() == ConflictAction.FAIL);
    checkRowCount(images.size(), result.updateCount());
    return new Outcome(result.selectKeys(keyRequest), images);
  }

  /** Returns the SQL of each default by its column's name, and reads them on the first call. */
  Map<String, String> getDefaults(Session session) throws SQLException {
    Map<String, String> currentDefaults = defaults;
    if (currentDefaults == null) {
      currentDefaults =
          session.readDefinitions(connection -> dialect.readDefaults(connection, table.getName()));
      defaults = currentDefaults;
    }
    return currentDefaults;
  }
}
