package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.session.Parameters;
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

  /** A key whose lock only the database can compute is left to the statement that writes it. */
  @Override
  public void predictLocks(Capture capture, boolean mayRead) throws SQLException {
    for (Row row : rows) {
      Table table = capture.getSchema().resolveTable(capture, namespace, row.table).orElse(null);
      if (table == null) {
        throw SqlErrors.createRefusal("a lock in " + row.table + ", because it is not a table");
      } else if (table.getKey().size() != row.keyValues.size()) {
        throw new SQLException(
            String.format(
                "The key of %s has the columns %s, and %d values were given",
                table, table.getKey().getNames(), row.keyValues.size()),
            "07001");
      }
      @Nullable Object[] values = new Object[row.keyValues.size()];
      for (int position = 0; position < values.length; position++) {
        Object value = Parameters.normalizeValue(row.keyValues.get(position));
        values[position] = table.convertValue(table.getKey().getIndex(position), value);
      }
      Tuple image = table.createKeyImage(new Tuple(values));
      table.getLockKeyFormat().addLocks(image, image, capture.getLocks());
    }
  }

  @Override
  public void execute(Capture capture) {
    // The locks are granted before any step executes, and stay held through a replay.
  }

  @Override
  public boolean replay(Capture capture) {
    return true;
  }
}
