package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.capture.WriteExecutor.Outcome;
import dev.quorate.jdbc.internal.catalog.KeylessRows;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.ParsedStatement.RowSelection;
import dev.quorate.jdbc.internal.sql.SqlFragment;
import dev.quorate.jdbc.internal.sql.WriteSyntax;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs an UPDATE or a DELETE on a table without a key. It confines the statement to a scope that no
 * row can leave, and records the difference of that scope as deleted and inserted rows.
 */
final class KeylessModificationPlan implements Plan.Write {
  private final Modification statement;
  private final RowSelector selector;
  private final Table table;
  private final Set<Integer> assignedColumns;

  KeylessModificationPlan(Modification statement, RowSelector selector) throws SQLException {
    this.statement = statement;
    this.selector = selector;
    table = selector.getTable();
    assignedColumns =
        new Assignments(table, statement.assignments(), statement.selection().isJoin())
            .getValues()
            .keySet();
  }

  @Override
  public Table getTable() {
    return table;
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    capture.beginStatement();
    KeylessRows rows = new KeylessRows(table);
    RowSelection selection = statement.selection();
    List<Tuple> selected = selector.lockRows(capture, parameters);
    List<Tuple> scope = selected.stream().map(this::selectUnchangingValues).toList();
    boolean deletesSelectedRows =
        statement.kind() == WriteKind.DELETE
            && !selection.isJoin()
            && selection.limitClause().isEmpty();
    List<Tuple> before = deletesSelectedRows ? selected : rows.lockScope(session, scope);
    SqlBuilder sql =
        composeConfinedSql(
            statement, rows.composeScope(scope, selector.getQualifier()), parameters);
    SqlFragment returningList =
        WriteExecutor.getReturningList(session.getDialect(), statement.returningList(), keyRequest);
    boolean returnsImages =
        deletesSelectedRows
            && session.getDialect().supportsReturning(WriteKind.DELETE)
            && !WriteSyntax.isMultiTableDelete(statement.head(), session.getDialect().getSyntax());
    Outcome outcome =
        WriteExecutor.executeWrite(
            capture, sql, table, selector.getQualifier(), returnsImages, returningList, parameters);
    before = returnsImages ? outcome.images() : before;
    List<Tuple> after = deletesSelectedRows ? List.of() : rows.lockScope(session, scope);
    long deleteCount = statement.kind() == WriteKind.DELETE ? outcome.result().updateCount() : 0;
    if (before.size() - after.size() != deleteCount) {
      throw ConcurrentInsertException.forTable(table);
    } else if (statement.kind() == WriteKind.UPDATE) {
      CounterBounds.checkUpdate(table, before, after);
    }
    for (Tuple image : selected) {
      capture.recordRow(table, image, image);
    }
    for (Tuple image : RowSets.subtractRows(table, before, after)) {
      capture.recordRow(table, image, null);
    }
    for (Tuple image : RowSets.subtractRows(table, after, before)) {
      capture.recordRow(table, null, image);
      capture.countWrittenRows(1); // A row that changes its partition counts twice.
    }
    return outcome.result();
  }

  /** Returns {@code statement} with the further {@code condition}, up to its RETURNING clause. */
  static SqlBuilder composeConfinedSql(
      Modification statement, SqlBuilder condition, Parameters parameters) throws SQLException {
    RowSelection selection = statement.selection();
    SqlBuilder sql =
        new SqlBuilder("").appendFragment("", statement.head(), parameters).appendText(" WHERE ");
    if (!selection.predicate().isEmpty()) {
      sql.appendFragment("", selection.predicate().enclose("(", ") AND "), parameters);
    }
    return sql.appendSql(condition)
        .appendFragment(" ", selection.orderClause(), parameters)
        .appendFragment(" ", selection.limitClause(), parameters);
  }

  private Tuple selectUnchangingValues(Tuple image) {
    @Nullable Object[] values = image.copyValues();
    for (int index = 0; index < table.getColumnCount(); index++) {
      Column column = table.getColumn(index);
      if (assignedColumns.contains(index)
          || column.hasTrait(Trait.GENERATED)
          || column.hasTrait(Trait.AUTO_UPDATED)) {
        values[index] = Parameters.UNKNOWN_VALUE;
      }
    }
    return new Tuple(values);
  }
}
