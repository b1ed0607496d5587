package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.capture.InsertRows.Source;
import dev.quorate.jdbc.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.catalog.ColumnList;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Column;
import dev.quorate.jdbc.dialect.Column.Trait;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.WriteKind;
import dev.quorate.jdbc.session.BufferedRows;
import dev.quorate.jdbc.session.BufferedRows.Cell;
import dev.quorate.jdbc.session.BufferedRows.ColumnDescription;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.sql.ParsedStatement.ConflictAction;
import dev.quorate.jdbc.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.sql.ParsedStatement.InsertRow;
import dev.quorate.jdbc.sql.SqlErrors;
import dev.quorate.jdbc.sql.SqlFragment;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs an insert that changes no existing row. The inserted rows come from RETURNING. Without it,
 * rows whose keys are not all known are inserted one at a time, so that the database reports each.
 */
final class InsertPlan implements Plan.Write {
  private final Insert statement;
  private final Table table;
  private final Dialect dialect;
  private final InsertRows rows;

  InsertPlan(Insert statement, Table table, Dialect dialect) throws SQLException {
    this.statement = statement;
    this.table = table;
    this.dialect = dialect;
    rows = new InsertRows(statement, table, dialect);
    if (statement.rows().isEmpty() && !dialect.supportsReturning(WriteKind.INSERT)) {
      throw SqlErrors.createRefusal("INSERT ... SELECT on a database without RETURNING");
    }
  }

  InsertRows getRows() {
    return rows;
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    for (InsertRow row : statement.rows()) {
      table
          .getLockKeyFormat()
          .addLocks(null, rows.computeImage(row, parameters), capture.getLocks());
    }
  }

  @Override
  public Plan.Write createReplayPlan(WriteResult result) throws SQLException {
    Insert repeated =
        result.rows() == null
            ? null
            : RepeatedInsert.assignGeneratedKey(statement, table, dialect, result.rows());
    return repeated == null ? this : new InsertPlan(repeated, table, dialect);
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    capture.beginStatement();
    if (statement.conflictAction() == ConflictAction.SKIP) {
      // A skipped row must not be one that is yet to be undone.
      predictLocks(capture, parameters, false);
    }
    if (dialect.supportsReturning(WriteKind.INSERT)) {
      SqlBuilder sql = rows.composeInsert(null, parameters);
      Tuple image = capture.mayDeferWrite(table) ? computeOnlyImage(parameters) : null;
      if (image != null) {
        return recordInserts(
            capture, new Outcome(capture.deferWrite(sql), List.of(image)), keyRequest);
      }
      return recordInserts(
          capture, executeReturning(capture, sql, parameters, keyRequest), keyRequest);
    }
    List<Tuple> keys = computeKeys(parameters);
    if (keys.size() == statement.rows().size()
        && statement.conflictAction() == ConflictAction.FAIL) {
      long updateCount = capture.getSession().executeUpdate(rows.composeInsert(null, parameters));
      capture.markWritten();
      List<Tuple> images = checkFound(table.lockRows(capture.getSession(), keys), keys.size());
      return recordInserts(
          capture, new Outcome(new WriteResult(updateCount, null), images), keyRequest);
    }
    for (InsertRow row : statement.rows()) {
      checkKeyIsTraceable(row, parameters);
    }
    List<WriteResult> results = new ArrayList<>();
    for (InsertRow row : statement.rows()) {
      Outcome outcome =
          executeAndFind(capture, rows.composeInsert(row, parameters), row, parameters);
      results.add(recordInserts(capture, outcome, keyRequest));
    }
    return WriteResult.combineResults(results);
  }

  /** Runs {@code sql}, which inserts {@code row} or nothing, and returns the inserted image. */
  Outcome insertRow(
      Capture capture, SqlBuilder sql, InsertRow row, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    if (dialect.supportsReturning(WriteKind.INSERT)) {
      return executeReturning(capture, sql, parameters, keyRequest);
    }
    return executeAndFind(capture, sql, row, parameters);
  }

  /** Refuses {@code row} if nothing would reveal its key after the insert. */
  void checkKeyIsTraceable(InsertRow row, Parameters parameters) throws SQLException {
    ColumnList key = table.getKey();
    for (int position = 0; position < key.size(); position++) {
      Source source = rows.findSource(row, key.getIndex(position), parameters);
      if (source != Source.CONSTANT && source != Source.AUTO_INCREMENT) {
        throw SqlErrors.createRefusal(
            String.format(
                "an insert whose key column %s.%s is a default or a computed expression, on a"
                    + " database without RETURNING",
                table, key.getColumn(position).name()));
      }
    }
  }

  Outcome executeReturning(
      Capture capture, SqlBuilder sql, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    SqlFragment returningList =
        WriteExecutor.getReturningList(dialect, statement.returningList(), keyRequest);
    Outcome outcome =
        WriteExecutor.executeWrite(capture, sql, table, true, returningList, parameters);
    if (!table.hasTriggers()) {
      return outcome;
    }
    // RETURNING omits the changes of AFTER triggers.
    List<Tuple> images = table.lockRows(capture.getSession(), table.selectKeys(outcome.images()));
    return new Outcome(outcome.result(), checkFound(images, outcome.images().size()));
  }

  WriteResult recordInserts(Capture capture, Outcome outcome, KeyRequest keyRequest)
      throws SQLException {
    for (Tuple image : outcome.images()) {
      capture.recordRow(table, null, image);
    }
    return addGeneratedKeys(outcome, keyRequest);
  }

  /** Answers a request for generated keys from the images, unless RETURNING has. */
  WriteResult addGeneratedKeys(Outcome outcome, KeyRequest keyRequest) {
    if (!keyRequest.isRequested() || outcome.result().rows() != null) {
      return outcome.result();
    }
    for (int columnIndex = 0; columnIndex < table.getColumnCount(); columnIndex++) {
      Column column = table.getColumn(columnIndex);
      if (column.hasTrait(Trait.AUTO_INCREMENT)) {
        List<List<Cell>> keys = new ArrayList<>();
        for (Tuple image : outcome.images()) {
          Object value = image.getValue(columnIndex);
          keys.add(List.of(new Cell(value, String.valueOf(value))));
        }
        ColumnDescription description =
            new ColumnDescription(
                dialect.getGeneratedKeyLabel(column), Types.BIGINT, "BIGINT", 20, 0);
        return new WriteResult(
            outcome.result().updateCount(), new BufferedRows(List.of(description), keys));
      }
    }
    return outcome.result();
  }

  /** Returns the one row that the statement inserts, or null if only the database knows it. */
  private @Nullable Tuple computeOnlyImage(Parameters parameters) throws SQLException {
    if (statement.rows().size() != 1
        || statement.conflictAction() != ConflictAction.FAIL
        || !statement.returningList().isEmpty()
        || table.hasTriggers()) {
      return null;
    }
    Tuple image = rows.computeImage(statement.rows().get(0), parameters);
    return Arrays.asList(image.copyValues()).contains(Parameters.UNKNOWN_VALUE) ? null : image;
  }

  /** Returns the keys that the parameters determine. */
  private List<Tuple> computeKeys(Parameters parameters) throws SQLException {
    List<Tuple> keys = new ArrayList<>();
    for (InsertRow row : statement.rows()) {
      Tuple image = rows.computeImage(row, parameters);
      if (!table.hasTriggers() && table.getLockKeyFormat().createRowKey(image) != null) {
        keys.add(table.getKey().selectValues(image));
      }
    }
    return keys;
  }

  private Outcome executeAndFind(
      Capture capture, SqlBuilder sql, InsertRow row, Parameters parameters) throws SQLException {
    Session session = capture.getSession();
    WriteResult inserted =
        session.executeWithGeneratedKeys(
            sql,
            (insert, updateCount) -> {
              capture.markWritten();
              return new WriteResult(updateCount, BufferedRows.readAll(insert.getGeneratedKeys()));
            });
    WriteResult result = new WriteResult(inserted.updateCount(), null);
    if (inserted.updateCount() == 0) {
      return new Outcome(result, List.of());
    }
    ColumnList key = table.getKey();
    SqlBuilder query = new SqlBuilder(table.getImageQueryPrefix());
    for (int position = 0; position < key.size(); position++) {
      query.appendText(position == 0 ? "" : " AND ");
      if (rows.findSource(row, key.getIndex(position), parameters) == Source.CONSTANT) {
        rows.appendComparison(query, row, key, position, parameters);
      } else {
        BufferedRows generated = inserted.rows();
        Object value =
            generated == null || generated.rows().isEmpty()
                ? null
                : generated.rows().get(0).get(0).value();
        query.appendText(key.getColumnSql(position) + " = ?");
        query.addBinding((select, index) -> select.setObject(index, value));
      }
    }
    query.appendText(dialect.getLockingClause(null));
    return new Outcome(
        result, checkFound(session.executeQuery(query, table.getImageFormat()::readImages), 1));
  }

  private List<Tuple> checkFound(List<Tuple> images, int expectedCount) throws SQLException {
    if (images.size() != expectedCount) {
      throw SqlErrors.createRefusal(
          "an insert into " + table + " whose key the database or a trigger changes");
    }
    return images;
  }
}
