package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.ParsedStatement.TableReference;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the write locks of rows that the application names before it writes them. */
public final class DeclarationStep implements Step {
  /** A row, by the values of its key as an application would pass them as parameters. */
  public record Row(TableReference table, List<Object> keyValues) {}

  private final String namespace;
  private final List<Row> rows;

  public DeclarationStep(String namespace, List<Row> rows) {
    this.namespace = namespace;
    this.rows = rows;
  }

  @Override
  public Access getAccess() {
    return Access.DECLARATION;
  }

  /** A key whose lock only the database can compute is left to {@link #execute}. */
  @Override
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    for (Row row : rows) {
      Table table = resolveTable(capture, row);
      @Nullable Object[] values = new Object[row.keyValues.size()];
      for (int position = 0; position < values.length; position++) {
        Object value = Parameters.normalizeValue(row.keyValues.get(position));
        values[position] = table.convertValue(table.getKey().getIndex(position), value);
      }
      Tuple image = table.createKeyImage(new Tuple(values));
      table.getLockKeyFormat().addLocks(image, image, capture.getLocks());
    }
  }

  /** Waits for local writers, which check the global lock once and then rely on the row lock. */
  @Override
  public void execute(Capture capture) throws SQLException {
    Session session = capture.getSession();
    for (Row row : rows) {
      Table table = resolveTable(capture, row);
      capture.recordLockedTable(table.getName());
      ColumnList key = table.getKey();
      SqlBuilder query =
          new SqlBuilder(table.getImageQueryPrefix() + (table.hasKey() ? "1 = 1" : "1 = 0"));
      for (int position = 0; position < key.size(); position++) {
        Object value = row.keyValues.get(position);
        query
            .appendText(
                " AND "
                    + key.getColumnSql(position)
                    + " = "
                    + key.getColumn(position).conversion().formatSql("?"))
            .addBinding((statement, index) -> statement.setObject(index, value));
      }
      query.appendText(session.getDialect().getLockingClause(null));
      for (Tuple image : session.executeSelect(query, table.getImageFormat()::readImages)) {
        capture.addLockedRow(table, image);
      }
    }
  }

  @Override
  public boolean replay(Capture capture) {
    return true;
  }

  private Table resolveTable(Capture capture, Row row) throws SQLException {
    Table table = capture.getSchema().resolveTable(capture, namespace, row.table).orElse(null);
    if (table == null) {
      throw SqlErrors.createRefusal("a lock in " + row.table + ", because it is not a table");
    } else if (table.getKey().size() != row.keyValues.size()) {
      throw new SQLException(
          String.format(
              "The key of %s has the columns %s, and %s values were given",
              table, table.getKey().getNames(), row.keyValues.size()),
          "07001");
    }
    return table;
  }
}
