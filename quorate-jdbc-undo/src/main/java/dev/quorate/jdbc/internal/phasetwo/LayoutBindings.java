package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Resolves the names in recorded layouts against the tables as they are now. */
final class LayoutBindings {
  private final Session session;
  private final Schema schema;
  private final Map<Layout, LayoutBinding> bindings = new HashMap<>();
  private final Set<String> droppedColumns = new LinkedHashSet<>();

  LayoutBindings(Session session, Schema schema) {
    this.session = session;
    this.schema = schema;
  }

  /**
   * Returns the binding of the change's layout.
   *
   * @throws UndoConflictException if the table or its key no longer exists
   */
  LayoutBinding getBinding(Change change) throws SQLException {
    LayoutBinding binding = bindings.get(change.layout());
    if (binding == null) {
      binding = bindLayout(change.layout());
      bindings.put(change.layout(), binding);
    }
    return binding;
  }

  /** Like {@link #getBinding}, and also requires the counter column. */
  LayoutBinding getCounterBinding(CounterChange change) throws SQLException {
    LayoutBinding binding = getBinding(change);
    if (binding.getCounterIndex() < 0) {
      List<String> columns = change.layout().columns();
      throw new UndoConflictException(
          describeDroppedColumn(columns.get(columns.size() - 1), binding.table()));
    }
    return binding;
  }

  /** Describes each column of the layouts so far that no longer exists. */
  Set<String> getDroppedColumns() {
    return droppedColumns;
  }

  private LayoutBinding bindLayout(Layout layout) throws SQLException {
    Table table =
        schema
            .findTable(() -> session, layout.table())
            .orElseThrow(
                () -> new UndoConflictException("Table " + layout.table() + " was dropped"));
    List<Integer> columnIndexes = new ArrayList<>();
    for (String name : layout.columns()) {
      int columnIndex = table.findColumn(new Identifier(name, true));
      if (columnIndex < 0) {
        droppedColumns.add(describeDroppedColumn(name, table));
      }
      columnIndexes.add(columnIndex);
    }
    List<String> recordedKey = layout.columns().subList(0, layout.keyColumnCount());
    if (!table.getKey().getNames().equals(recordedKey)) {
      throw new UndoConflictException(
          "The key of %s changed from %s to %s"
              .formatted(table, recordedKey, table.getKey().getNames()));
    }
    return new LayoutBinding(table, columnIndexes);
  }

  private static String describeDroppedColumn(String name, Table table) {
    return "Column " + name + " of " + table + " was dropped";
  }
}
