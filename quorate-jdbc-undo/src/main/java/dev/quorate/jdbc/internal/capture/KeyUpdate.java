package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Records rows whose primary key an UPDATE has changed, as deleted and inserted ones. */
record KeyUpdate(Table table, Assignments assignments) {
  /**
   * Returns the rows with the keys that the assignments give to {@code images}, as far as known.
   */
  List<Tuple> readNewKeys(Session session, List<Tuple> images, Parameters parameters)
      throws SQLException {
    ColumnList key = table.getKey();
    Set<Tuple> found = new LinkedHashSet<>();
    for (List<Tuple> chunk : ConflictFinder.splitRows(images)) {
      SqlBuilder query = new SqlBuilder(table.getImageQueryPrefix()).appendText("1 = 0");
      for (Tuple before : chunk) {
        Tuple after = assignments.applyTo(before, parameters);
        for (int position = 0; position < key.size(); position++) {
          query.appendText((position == 0 ? " OR " : " AND ") + key.getColumnSql(position) + " = ");
          appendValue(query, key.getIndex(position), after, parameters);
        }
      }
      query.appendText(session.getDialect().getLockingClause(null));
      found.addAll(session.executeSelect(query, table.getImageFormat()::readImages));
    }
    return List.copyOf(found);
  }

  void recordChanges(Capture capture, List<Tuple> vanished, List<Tuple> appeared)
      throws SQLException {
    if (vanished.size() != appeared.size()) {
      throw SqlErrors.createRefusal(
          "an UPDATE of " + table + " that changes a primary key indirectly");
    }
    CounterBounds.checkUpdate(table, vanished, appeared);
    // The undo deletes the row, which no child may reference at that time.
    for (ForeignKey foreignKey : table.getChildKeys()) {
      if (capture.getBranch() != null
          && !foreignKey.parentColumns().containsAll(table.getKey().getNames())) {
        throw SqlErrors.createRefusal(
            "an update of the primary key of "
                + table
                + ", whose other columns "
                + foreignKey.childTable()
                + " references");
      }
    }
    for (int index = 0; index < vanished.size(); index++) {
      RowSets.checkCascadingColumns(table, vanished.get(index), appeared.get(index));
      capture.recordRow(table, vanished.get(index), null);
    }
    capture.countWrittenRows(appeared.size()); // A row that changes its partition counts twice.
    for (Tuple image : appeared) {
      capture.recordRow(table, null, image);
    }
    for (WriteKind kind : List.of(WriteKind.INSERT, WriteKind.DELETE)) {
      String reason = table.findMissingUndoPrivilege(kind);
      if (reason != null && capture.getBranch() != null) {
        throw SqlErrors.createRefusal(
            "an update of the primary key of " + table + ", because " + reason);
      }
    }
  }

  private void appendValue(SqlBuilder query, int columnIndex, Tuple after, Parameters parameters)
      throws SQLException {
    Column column = table.getColumn(columnIndex);
    Operand operand = assignments.getValues().get(columnIndex);
    String placeholder = column.conversion().formatSql("?");
    if (!Parameters.UNKNOWN_VALUE.equals(after.getValue(columnIndex))) {
      query
          .appendText(column.codec().getPlaceholder())
          .addImageValue(column.codec(), after.getValue(columnIndex));
    } else if (operand instanceof Operand.Parameter parameter) {
      query.appendText(placeholder).addBinding(parameters.getArgument(parameter.index()).binding());
    } else if (operand instanceof Operand.Literal literal) {
      query
          .appendText(placeholder)
          .addBinding((select, index) -> select.setObject(index, literal.value()));
    } else {
      query.appendText("NULL");
    }
  }
}
