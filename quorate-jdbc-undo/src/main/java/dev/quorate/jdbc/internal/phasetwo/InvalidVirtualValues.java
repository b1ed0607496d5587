package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.KeylessRows;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Restores a row whose virtual column has a value that does not fit its type. MySQL adds such a
 * column without validating the rows, and strict mode then rejects their undo.
 */
final class InvalidVirtualValues {
  /** A value that is out of range, truncated, divided by zero, incorrect or too long. */
  private static final Set<Integer> STRICT_MODE_ERRORS =
      Set.of(1264, 1265, 1292, 1365, 1366, 1406, 1411);

  private InvalidVirtualValues() {}

  /**
   * Repeats {@code write} with IGNORE if a virtual column may have caused {@code failure}. Unless
   * that stores exactly its values, it throws {@code failure}, and the caller must roll back.
   */
  static void repeatWrite(Session session, RowOperation.Write write, SQLException failure)
      throws SQLException {
    if (!STRICT_MODE_ERRORS.contains(failure.getErrorCode())
        || write.values().isEmpty()
        || write.table().getMetadata().columns().stream()
            .noneMatch(column -> column.hasTrait(Trait.VIRTUAL))) {
      throw failure;
    }
    long initialRowCount = countRestoredRows(session, write);
    SqlBuilder sql = write.appendSql(new SqlBuilder(""), session.getDialect());
    session.executeUpdate(
        new SqlBuilder(sql.getText().replaceFirst("^(INSERT|UPDATE)", "$1 IGNORE"))
            .addBindings(sql));
    if (countRestoredRows(session, write) != initialRowCount + 1) {
      throw failure;
    }
  }

  private static long countRestoredRows(Session session, RowOperation.Write write)
      throws SQLException {
    Table table = write.table();
    @Nullable Object[] image = table.createUnknownImage();
    write.values().forEach((index, value) -> image[index] = value);
    List<Tuple> rows =
        table.hasKey()
            ? table.lockRows(session, List.of(write.key()))
            : new KeylessRows(table).lockScope(session, List.of(new Tuple(image)));
    return rows.stream()
        .filter(
            row ->
                write.values().keySet().stream()
                    .allMatch(
                        index ->
                            table
                                .getColumn(index)
                                .codec()
                                .matchesRecordedValue(row.getValue(index), image[index])))
        .count();
  }
}
