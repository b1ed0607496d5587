package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.WriteKind;
import dev.quorate.jdbc.session.Parameters;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SqlBuilder;
import dev.quorate.jdbc.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.sql.SqlErrors;
import dev.quorate.jdbc.sql.SqlFragment;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs an UPDATE or a DELETE. It locks and reads the selected rows, and then confines the statement
 * to their keys, so that it cannot change a row that has no before image.
 */
final class ModificationPlan implements Plan.Write {
  private final Modification statement;
  private final RowSelector selector;
  private final Table table;
  private final Assignments assignments;

  ModificationPlan(Modification statement, RowSelector selector, Assignments assignments) {
    this.statement = statement;
    this.selector = selector;
    this.table = selector.getTable();
    this.assignments = assignments;
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public void predictLocks(Capture capture, Parameters parameters, boolean mayRead)
      throws SQLException {
    List<Tuple> keys = selector.computeKeys(parameters);
    if (keys != null) {
      for (Tuple key : keys) {
        predictRowLocks(capture, table.createKeyImage(key), parameters);
      }
    } else if (mayRead) {
      for (Tuple image : selector.previewRows(capture.beginWritePreview(table), parameters)) {
        predictRowLocks(capture, image, parameters);
      }
    }
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    capture.beginStatement();
    List<Tuple> keys = selector.computeKeys(parameters);
    List<Tuple> images = lockRows(session, keys, parameters);
    if (capture.getPendingCredits().applyCredits(table, images)) {
      return execute(capture, parameters, keyRequest);
    }
    if (keys != null && keys.size() != images.size()) {
      selector.addKeyLocks(capture, keys);
    }
    SqlBuilder sql = composeStatement(session.getDialect(), keys, images, parameters);
    SqlFragment returningList =
        WriteExecutor.getReturningList(session.getDialect(), statement.returningList(), keyRequest);
    return statement.kind() == WriteKind.DELETE
        ? executeDelete(capture, sql, images, returningList, parameters)
        : executeUpdate(capture, sql, images, returningList, parameters);
  }

  private void predictRowLocks(Capture capture, Tuple before, Parameters parameters)
      throws SQLException {
    Tuple after = before;
    if (statement.kind() == WriteKind.DELETE) {
      after = null;
    } else if (table.getLockKeyFormat().hasValueKeys() || table.getMarkFormat().hasIndexMarks()) {
      after = assignments.applyTo(before, parameters);
    }
    table.getLockKeyFormat().addLocks(before, after, capture.getLocks());
    table.getMarkFormat().predictMarks(before, after, capture.getLocks());
  }

  private List<Tuple> lockRows(Session session, @Nullable List<Tuple> keys, Parameters parameters)
      throws SQLException {
    if (keys != null) {
      return table.lockRows(session, keys);
    }
    List<Tuple> images = selector.lockRows(session, parameters);
    if (table.selectKeys(images).stream().anyMatch(Tuple::containsNull)) {
      throw SqlErrors.createRefusal("a write to a row of " + table + " with NULL in its key");
    }
    return images;
  }

  private SqlBuilder composeStatement(
      Dialect dialect, @Nullable List<Tuple> keys, List<Tuple> images, Parameters parameters)
      throws SQLException {
    RowSelection selection = statement.selection();
    SqlBuilder sql = new SqlBuilder("").appendFragment("", statement.head(), parameters);
    // A query has evaluated the predicate. Evaluating it again could select other rows.
    boolean keepsClauses = keys != null || selection.isJoin();
    sql.appendText(" WHERE ");
    if (keys != null && keys.size() == images.size()) {
      sql.appendFragment("", selection.predicate(), parameters);
    } else {
      if (keepsClauses && !selection.predicate().isEmpty()) {
        sql.appendFragment("(", selection.predicate(), parameters).appendText(") AND ");
      }
      sql.appendText(
          table
              .getKey()
              .formatPredicate(dialect, selector.getQualifier(), table.getKey(), images.size()));
      images.forEach(image -> table.getKey().bindValues(sql, table.getKey().selectValues(image)));
    }
    sql.appendFragment(" ", selection.orderClause(), parameters);
    if (keepsClauses) {
      sql.appendFragment(" ", selection.limitClause(), parameters);
    } else if (!selection.limitClause().isEmpty()) {
      sql.appendText(" LIMIT " + images.size());
    }
    if (sql.getParameterCount() > dialect.getMaxParameterCount()) {
      throw SqlErrors.createRefusal(
          String.format(
              "a statement that selects %d rows of %s, whose keys exceed the limit of %d parameters",
              images.size(), table, dialect.getMaxParameterCount()));
    }
    return sql;
  }

  private WriteResult executeUpdate(
      Capture capture,
      SqlBuilder sql,
      List<Tuple> images,
      SqlFragment returningList,
      Parameters parameters)
      throws SQLException {
    for (Tuple before : images) {
      assignments.checkImmutableColumns(before, parameters, null);
    }
    List<Tuple> computed = assignments.computeAfterImages(images, parameters);
    if (computed != null
        && images.size() == 1
        && !computed.equals(images)
        && returningList.isEmpty()
        && capture.mayDeferWrite(table)) {
      capture.recordRow(table, images.get(0), computed.get(0));
      return capture.deferWrite(sql);
    }
    // RETURNING omits the changes of AFTER triggers, and in a join its star covers other tables.
    boolean returnsImages =
        computed == null
            && capture.getSession().getDialect().supportsReturning(WriteKind.UPDATE)
            && !table.hasTriggers()
            && !statement.selection().isJoin();
    Outcome outcome =
        WriteExecutor.executeWrite(capture, sql, table, returnsImages, returningList, parameters);
    long updateCount = outcome.result().updateCount();
    if (computed != null && (updateCount == 0 || updateCount == images.size())) {
      for (int index = 0; index < images.size(); index++) {
        Tuple before = images.get(index);
        capture.recordRow(table, before, updateCount == 0 ? before : computed.get(index));
      }
      return outcome.result();
    }
    Map<Tuple, Tuple> afterImages =
        table.indexImages(
            returnsImages
                ? outcome.images()
                : table.lockRows(capture.getSession(), table.selectKeys(images)));
    int unmatchedCount = returnsImages ? afterImages.size() : images.size();
    for (Tuple before : images) {
      Tuple after = afterImages.get(table.getKey().selectValues(before));
      unmatchedCount -= after == null ? 0 : 1;
      capture.recordRow(table, before, after == null ? before : after);
    }
    if (unmatchedCount != 0) {
      throw SqlErrors.createRefusal("an UPDATE of " + table + " that changes a key indirectly");
    }
    return outcome.result();
  }

  private WriteResult executeDelete(
      Capture capture,
      SqlBuilder sql,
      List<Tuple> images,
      SqlFragment returningList,
      Parameters parameters)
      throws SQLException {
    Deletion deletion = Deletion.prepareDeletion(capture, table, images);
    WriteResult result =
        WriteExecutor.executeWrite(capture, sql, table, false, returningList, parameters).result();
    if (result.updateCount() != images.size() || deletion.hasCascades() || table.hasTriggers()) {
      deletion.recordChanges();
    } else {
      for (Tuple before : images) {
        capture.recordRow(table, before, null);
      }
    }
    return result;
  }
}
