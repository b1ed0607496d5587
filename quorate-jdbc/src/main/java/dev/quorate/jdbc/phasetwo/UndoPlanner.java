package dev.quorate.jdbc.phasetwo;

import dev.quorate.jdbc.catalog.ColumnList;
import dev.quorate.jdbc.catalog.Schema;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Column.Trait;
import dev.quorate.jdbc.dialect.ForeignKey;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.WrittenTables;
import dev.quorate.jdbc.undo.Change;
import dev.quorate.jdbc.undo.Change.CounterChange;
import dev.quorate.jdbc.undo.Change.Layout;
import dev.quorate.jdbc.undo.Change.RowChange;
import dev.quorate.jdbc.undo.Counters;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the changes of a transaction into the writes that undo them. It locks all their rows and
 * reverts the changes in memory first, so a conflict is found before anything is written, and the
 * triggers and cascades that the undo itself fires cannot look like one.
 */
final class UndoPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(UndoPlanner.class);

  private final Session session;
  private final Schema schema;
  private final boolean verifiesRows;
  private final Map<Layout, LayoutBinding> bindings = new HashMap<>();

  /** The existing rows of each table by key, as they are after the operations planned so far. */
  private final Map<Table, Map<Tuple, Tuple>> rows = new HashMap<>();

  private UndoPlanner(Session session, Schema schema, boolean verifiesRows) {
    this.session = session;
    this.schema = schema;
    this.verifiesRows = verifiesRows;
  }

  /**
   * Returns the operations for each statement, last statement first.
   *
   * @param statements the changes of all branches in the order of their writes
   * @param verifiesRows false to restore rows even if they differ from their after images
   */
  static List<List<RowOperation>> planUndo(
      Session session, Schema schema, List<List<Change>> statements, boolean verifiesRows)
      throws SQLException {
    UndoPlanner planner = new UndoPlanner(session, schema, verifiesRows);
    planner.lockRows(statements);
    Map<Table, List<Tuple>> insertedRows = planner.findInsertedRows(statements);
    if (verifiesRows) {
      for (Map.Entry<Table, List<Tuple>> inserted : insertedRows.entrySet()) {
        planner.checkNoForeignChildren(inserted.getKey(), inserted.getValue(), statements);
      }
    }
    List<List<RowOperation>> plan = new ArrayList<>();
    for (int statementIndex = statements.size() - 1; statementIndex >= 0; statementIndex--) {
      List<Change> changes = statements.get(statementIndex);
      List<RowOperation> operations = new ArrayList<>();
      for (int index = changes.size() - 1; index >= 0; index--) {
        if (changes.get(index) instanceof RowChange change) {
          planner.revertRow(change).ifPresent(operations::add);
        } else if (changes.get(index) instanceof CounterChange change && !change.isDeferred()) {
          planner.revertCounter(change).ifPresent(operations::add);
        }
      }
      plan.add(operations);
    }
    return plan;
  }

  private void lockRows(List<List<Change>> statements) throws SQLException {
    Map<Table, Set<Tuple>> keys = new LinkedHashMap<>();
    for (List<Change> statement : statements) {
      for (Change change : statement) {
        if (change instanceof RowChange || !verifiesRows) {
          keys.computeIfAbsent(getBinding(change).table(), table -> new LinkedHashSet<>())
              .add(change.getKey());
        }
      }
    }
    for (Map.Entry<Table, Set<Tuple>> entry : keys.entrySet()) {
      Table table = entry.getKey();
      rows.put(table, table.indexImages(table.lockRows(session, List.copyOf(entry.getValue()))));
    }
  }

  private Map<Table, List<Tuple>> findInsertedRows(List<List<Change>> statements)
      throws SQLException {
    Map<Table, List<Tuple>> insertedRows = new LinkedHashMap<>();
    for (List<Change> statement : statements) {
      for (Change change : statement) {
        if (change instanceof RowChange rowChange && rowChange.before() == null) {
          Table table = getBinding(change).table();
          Tuple current = getRows(table).get(change.getKey());
          if (current != null) {
            insertedRows.computeIfAbsent(table, absent -> new ArrayList<>()).add(current);
          }
        }
      }
    }
    return insertedRows;
  }

  /** Deleting an inserted row must not cascade to a row that another writer has added. */
  private void checkNoForeignChildren(
      Table parent, List<Tuple> images, List<List<Change>> statements) throws SQLException {
    WrittenTables writtenTables = session.getWrittenTables();
    writtenTables.recordWrite(parent.getMetadata());
    writtenTables.recordReferencedChange(parent.getMetadata());
    String missingPrivilege = parent.getMetadata().missingPrivilege();
    if (missingPrivilege != null) {
      throw new UndoConflictException(
          "Rows of " + parent + " cannot be deleted safely, because " + missingPrivilege);
    }
    for (ForeignKey foreignKey : parent.getChildKeys()) {
      Table child =
          foreignKey.deleteAction() == ForeignKey.Action.RESTRICT
              ? null
              : schema.findTable(() -> session, foreignKey.childTable()).orElse(null);
      if (child != null) {
        ColumnList parentColumns = parent.createColumnList(foreignKey.parentColumns());
        List<Tuple> children =
            child.readRows(
                session,
                child.createColumnList(foreignKey.childColumns()),
                parentColumns,
                images.stream().map(parentColumns::selectValues).toList(),
                "");
        Set<Tuple> ownKeys = findReferencingKeys(child, foreignKey, statements);
        for (Tuple key : child.selectKeys(children)) {
          if (!ownKeys.contains(key)) {
            throw new UndoConflictException(
                String.format(
                    "Row %s of %s was written outside Quorate and references a row of %s that the"
                        + " undo would delete",
                    key, child, parent));
          }
        }
      }
    }
  }

  /** Returns the keys of the rows of {@code child} whose reference the transaction wrote. */
  private static Set<Tuple> findReferencingKeys(
      Table child, ForeignKey foreignKey, List<List<Change>> statements) {
    // No change lists a generated column.
    boolean isGenerated =
        !child.getStoredColumns().getNames().containsAll(foreignKey.childColumns());
    return statements.stream()
        .flatMap(List::stream)
        .filter(
            change ->
                change instanceof RowChange && change.layout().table().equals(child.getName()))
        .filter(
            change -> isGenerated || writesAnyColumn((RowChange) change, foreignKey.childColumns()))
        .map(Change::getKey)
        .collect(Collectors.toSet());
  }

  private static boolean writesAnyColumn(RowChange change, List<String> columnNames) {
    List<String> columns = change.layout().columns();
    int firstIndex = change.before() == null ? 0 : change.layout().keyColumnCount();
    return !Collections.disjoint(columns.subList(firstIndex, columns.size()), columnNames);
  }

  private Optional<RowOperation> revertRow(RowChange change) throws SQLException {
    LayoutBinding binding = getBinding(change);
    Table table = binding.table();
    Tuple key = change.getKey();
    Tuple current = getRows(table).get(key);
    Tuple before = change.before();
    if (verifiesRows && !matchesImage(binding, current, change.after())) {
      throw ConflictReport.createConflict(
          change, current == null ? null : selectLayout(binding, current));
    }
    if (before == null) {
      getRows(table).remove(key);
      return Optional.of(new RowOperation.Delete(table, key));
    } else if (current == null && change.after() != null) {
      // An update's images omit the unchanged columns, so they cannot recreate a deleted row.
      return skipDeletedRow(table, key);
    }
    Map<Integer, @Nullable Object> values = binding.selectWritableValues(before);
    @Nullable Object[] restored =
        current == null ? table.createUnknownImage() : current.copyValues();
    values.forEach((columnIndex, value) -> restored[columnIndex] = value);
    getRows(table).put(key, new Tuple(restored));
    return Optional.of(
        current == null
            ? new RowOperation.Insert(table, key, values)
            : new RowOperation.Update(table, key, values));
  }

  private static Optional<RowOperation> skipDeletedRow(Table table, Tuple key) {
    LOGGER.warn(
        "Row {} of {} was deleted outside Quorate, and the restore leaves it so", key, table);
    return Optional.empty();
  }

  private Optional<RowOperation> revertCounter(CounterChange change) throws SQLException {
    LayoutBinding binding = getBinding(change);
    Table table = binding.table();
    int columnIndex = binding.getCounterIndex();
    if (columnIndex < 0) {
      throw new UndoConflictException("A reservable column of " + table + " was dropped");
    }
    BigDecimal amount = change.amount().negate();
    Tuple current = getRows(table).get(change.key());
    if (current != null) {
      @Nullable Object[] restored = current.copyValues();
      restored[columnIndex] =
          Counters.computeSum(table, columnIndex, restored[columnIndex], amount);
      getRows(table).put(change.key(), new Tuple(restored));
    } else if (!verifiesRows) {
      return skipDeletedRow(table, change.key());
    }
    return Optional.of(new RowOperation.Addition(table, change.key(), columnIndex, amount));
  }

  /** Where a reservation can change auto-updated columns unrecorded, they are not compared. */
  private static boolean matchesImage(
      LayoutBinding binding, @Nullable Tuple current, @Nullable Tuple image) {
    if (current == null || image == null) {
      return current == null && image == null;
    }
    boolean hasCounters = !binding.table().getPolicy().lowerBounds().isEmpty();
    for (Map.Entry<Integer, @Nullable Object> value :
        binding.selectWritableValues(image).entrySet()) {
      if (!(hasCounters && binding.table().getColumn(value.getKey()).hasTrait(Trait.AUTO_UPDATED))
          && !Objects.deepEquals(value.getValue(), current.getValue(value.getKey()))) {
        return false;
      }
    }
    return true;
  }

  private static Tuple selectLayout(LayoutBinding binding, Tuple row) {
    return row.selectValues(binding.columnIndexes().stream().mapToInt(Integer::intValue).toArray());
  }

  private Map<Tuple, Tuple> getRows(Table table) {
    return rows.computeIfAbsent(table, absent -> new HashMap<>());
  }

  private LayoutBinding getBinding(Change change) throws SQLException {
    LayoutBinding binding = bindings.get(change.layout());
    if (binding == null) {
      binding = LayoutBinding.bindLayout(session, schema, change.layout(), verifiesRows);
      bindings.put(change.layout(), binding);
    }
    return binding;
  }
}
