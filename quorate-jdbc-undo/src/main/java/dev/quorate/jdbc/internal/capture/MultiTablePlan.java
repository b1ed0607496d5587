package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.sql.SQLException;
import java.util.List;

/** Runs an UPDATE or a DELETE of several joined tables, confined to the rows that it has locked. */
record MultiTablePlan(Modification statement, List<RowSelector> selectors) implements Plan.Write {
  @Override
  public Table getTable() {
    return selectors.get(0).getTable();
  }

  @Override
  public List<Table> listTables() {
    return selectors.stream().map(RowSelector::getTable).toList();
  }

  @Override
  public WriteResult execute(Capture capture, Parameters parameters, KeyRequest keyRequest)
      throws SQLException {
    Session session = capture.getSession();
    capture.beginStatement();
    Deletion affectedRows = new Deletion(capture);
    SqlBuilder condition = new SqlBuilder("1 = 1");
    for (RowSelector selector : selectors) {
      Table table = selector.getTable();
      capture.prepareWrite(table);
      List<Tuple> images = selector.lockRows(capture, parameters);
      affectedRows.addLockedRows(table, images, statement.kind() == WriteKind.DELETE);
      ColumnList key = table.getKey();
      // An outer join may have no row of the table.
      condition.appendText(
          " AND (%s IS NULL OR %s)"
              .formatted(
                  selector.getQualifier() + key.getColumnSql(0),
                  key.formatPredicate(
                      session.getDialect(), selector.getQualifier(), key, images.size())));
      images.forEach(image -> key.bindValues(condition, key.selectValues(image)));
    }
    SqlBuilder sql = KeylessModificationPlan.composeConfinedSql(statement, condition, parameters);
    WriteResult result = WriteExecutor.executeWithGeneratedKeys(capture, sql, getTable());
    affectedRows.recordChanges();
    return result.selectKeys(keyRequest);
  }
}
