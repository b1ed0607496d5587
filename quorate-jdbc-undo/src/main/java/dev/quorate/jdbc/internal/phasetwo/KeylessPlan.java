package dev.quorate.jdbc.internal.phasetwo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.KeylessRows;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reverts the inserts and deletes of tables without a key, by counting equal rows. */
final class KeylessPlan {
  record RowValue(Layout layout, Tuple values) {
    /** Ignores SQLite's row id, and the columns of {@code image} that {@code change} predates. */
    static RowValue create(RowChange change, LayoutBinding binding, Tuple image) {
      @Nullable Object[] values = binding.selectLayout(image).copyValues();
      for (int position = 0; position < values.length; position++) {
        int columnIndex = binding.columnIndexes().get(position);
        if (columnIndex >= 0 && binding.table().getColumn(columnIndex).hasTrait(Trait.ROW_ID)) {
          values[position] = null;
        }
      }
      return new RowValue(change.layout(), new Tuple(values));
    }
  }

  private final Session session;
  private final long transactionId;
  private final LayoutBindings bindings;
  private final ConflictReport report;

  /** As they are after the operations planned so far. */
  private final Map<RowValue, Integer> rowCounts = new HashMap<>();

  /** Splits {@link #rowCounts} by the values of the columns that a layout predates, if any. */
  private final Map<RowValue, Map<Tuple, Integer>> addedValueCounts = new HashMap<>();

  /** The inserts that are not yet reverted. */
  private final Map<RowValue, Integer> pendingInsertCounts = new HashMap<>();

  /** One insert per layout. A table has several layouts if a column was added between branches. */
  private final List<RowChange> layoutInserts = new ArrayList<>();

  KeylessPlan(Session session, long transactionId, LayoutBindings bindings, ConflictReport report) {
    this.session = session;
    this.transactionId = transactionId;
    this.bindings = bindings;
    this.report = report;
  }

  static boolean isKeyless(Change change) {
    return change.layout().keyColumnCount() == 0;
  }

  /** Locks and counts the rows that equal those that {@code changes} have inserted. */
  void lockRows(List<RowChange> changes) throws SQLException {
    Map<Layout, List<RowChange>> inserts =
        changes.stream()
            .filter(change -> isKeyless(change) && change.after() != null)
            .collect(
                Collectors.groupingBy(RowChange::layout, LinkedHashMap::new, Collectors.toList()));
    for (List<RowChange> group : inserts.values()) {
      layoutInserts.add(group.get(0));
      LayoutBinding binding = bindings.getBinding(group.get(0));
      List<Tuple> images =
          group.stream()
              .map(change -> createImage(binding, requireNonNull(change.after())))
              .toList();
      for (Tuple image : images) {
        pendingInsertCounts.merge(RowValue.create(group.get(0), binding, image), 1, Integer::sum);
      }
      for (Tuple row : new KeylessRows(binding.table()).lockScope(session, images)) {
        adjustLayoutCount(group.get(0), row, 1);
      }
    }
  }

  Optional<RowOperation> revertRow(RowChange change) throws SQLException {
    LayoutBinding binding = bindings.getBinding(change);
    Tuple before = change.before();
    if (before != null) {
      adjustRowCounts(change, createImage(binding, before), 1);
      return Optional.of(
          new RowOperation.Insert(binding.table(), before, binding.selectWritableValues(before)));
    }
    Tuple image = createImage(binding, requireNonNull(change.after()));
    RowValue row = RowValue.create(change, binding, image);
    int rowCount = rowCounts.getOrDefault(row, 0);
    int insertCount = pendingInsertCounts.getOrDefault(row, 0);
    pendingInsertCounts.put(row, insertCount - 1);
    if (rowCount <= 0) {
      report.addChangedRow(change, null, List.of());
      return Optional.empty();
    }
    if (rowCount > insertCount && isAmbiguous(row, binding)) {
      Tuple ownImage = findOwnImage(binding.table(), image);
      if (ownImage == null) {
        report.addAmbiguousRow(change);
        return Optional.empty();
      }
      image = ownImage;
    }
    adjustRowCounts(change, image, -1);
    return Optional.of(new RowOperation.KeylessDelete(binding.table(), image));
  }

  /**
   * Completes {@code image} by the added columns of the row that the transaction has inserted. On
   * PostgreSQL, that row has the xmin of its undo record until it is rewritten.
   */
  private @Nullable Tuple findOwnImage(Table table, Tuple image) throws SQLException {
    Dialect dialect = session.getDialect();
    // A branch after the DDL may have replaced that row by one that equals another writer's.
    if (dialect.getConstraintControl() != ConstraintControl.POSTGRESQL
        || layoutInserts.stream()
                .filter(each -> each.layout().table().equals(table.getName()))
                .count()
            != 1) {
      return null;
    }
    SqlBuilder query =
        new SqlBuilder(table.getImageQueryPrefix())
            .appendSql(new KeylessRows(table).composePredicate(image))
            .appendText(
                " AND xmin IN (SELECT xmin FROM %s WHERE payload IS NOT NULL AND transaction_id = ?)"
                    .formatted(
                        dialect.quoteTable(new TableName(dialect.getHomeSchema(), UndoTable.NAME))))
            .addLong(transactionId);
    List<Tuple> images =
        session.executeSelect(query, table.getImageFormat()::readImages).stream()
            .distinct()
            .toList();
    return images.size() == 1 ? images.get(0) : null;
  }

  private void adjustRowCounts(RowChange change, Tuple image, int delta) throws SQLException {
    for (RowChange insert : layoutInserts) {
      if (insert.layout().table().equals(change.layout().table())) {
        adjustLayoutCount(insert, image, delta);
      }
    }
  }

  private void adjustLayoutCount(RowChange insert, Tuple image, int delta) throws SQLException {
    LayoutBinding binding = bindings.getBinding(insert);
    RowValue row = RowValue.create(insert, binding, image);
    rowCounts.merge(row, delta, Integer::sum);
    Table table = binding.table();
    int[] addedIndexes =
        IntStream.range(0, table.getStoredColumns().size())
            .map(table.getStoredColumns()::getIndex)
            .filter(index -> !binding.columnIndexes().contains(index))
            .filter(index -> !table.getColumn(index).hasTrait(Trait.ROW_ID))
            .toArray();
    if (addedIndexes.length > 0) {
      addedValueCounts
          .computeIfAbsent(row, absent -> new HashMap<>())
          .merge(image.selectValues(addedIndexes), delta, Integer::sum);
    }
  }

  /** Returns whether {@code row} matches unequal rows, and no recorded row id selects one. */
  private boolean isAmbiguous(RowValue row, LayoutBinding binding) {
    return addedValueCounts.getOrDefault(row, Map.of()).values().stream()
                .filter(count -> count > 0)
                .count()
            > 1
        && binding.columnIndexes().stream()
            .noneMatch(
                index -> index >= 0 && binding.table().getColumn(index).hasTrait(Trait.ROW_ID));
  }

  static Tuple createImage(LayoutBinding binding, Tuple recorded) {
    @Nullable Object[] image = binding.table().createUnknownImage();
    binding
        .selectWritableValues(recorded)
        .forEach((columnIndex, value) -> image[columnIndex] = value);
    return new Tuple(image);
  }
}
