package dev.quorate.jdbc.internal.phasetwo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.RecordedTypes;
import dev.quorate.jdbc.internal.undo.References;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the changes of a transaction into the writes that undo them. It locks all their rows and
 * reverts the changes in memory first, so a conflict is found before anything is written, and the
 * triggers and cascades that the undo itself fires cannot look like one.
 */
final class UndoPlanner {
  /**
   * An undo that overwrites the rows in {@code report}.
   *
   * @param statements the operations for each statement, last statement first
   * @param storedRows the rows of each table by key, before the undo
   * @param timeZone that of the first branch that has recorded one
   * @param statementZones the zone for each of {@code statements}; empty unless the branches differ
   */
  record UndoPlan(
      List<List<RowOperation>> statements,
      Map<Table, Map<Tuple, Tuple>> storedRows,
      References references,
      ConflictReport report,
      RestoredRows restoredRows,
      @Nullable String timeZone,
      List<String> statementZones) {
    /** Returns the plan with the operations of a {@link NetPlan}, if there is one. */
    @Nullable UndoPlan findNetPlan() {
      List<RowOperation> operations = NetPlan.mergeOperations(statements, storedRows);
      return operations == null
          ? null
          : new UndoPlan(
              List.of(operations, listCorrections(operations)),
              storedRows,
              references,
              report,
              restoredRows,
              timeZone,
              List.of());
    }
  }

  private final Session session;
  private final boolean skipsMissingCounters;
  private final LayoutBindings bindings;
  private final VersionPlan versions;
  private final KeylessPlan keylessRows;
  private final ConflictReport report = new ConflictReport();
  private final RestoredRows restoredRows = new RestoredRows();

  /** The existing rows of each table by key, as they are after the operations planned so far. */
  private final Map<Table, Map<Tuple, Tuple>> rows = new HashMap<>();

  private final Map<Table, Map<Tuple, Tuple>> storedRows = new HashMap<>();

  /**
   * The rows of the reservations reverted so far. Their instance may have assigned a modification
   * time that this one does not know, as release 0.3 does by a column's name.
   */
  private final Set<RowId> reservedRows = new HashSet<>();

  private UndoPlanner(
      Session session,
      Schema schema,
      List<Change> changes,
      boolean skipsMissingCounters,
      long transactionId)
      throws SQLException {
    this.session = session;
    this.skipsMissingCounters = skipsMissingCounters;
    bindings = new LayoutBindings(session, schema);
    versions = new VersionPlan(bindings, changes);
    keylessRows = new KeylessPlan(session, transactionId, bindings, report);
  }

  /**
   * Plans the undo of {@code record}, which has the changes of all branches.
   *
   * @param skipsMissingCounters whether to look up the rows of reservations, instead of letting the
   *     operation on a deleted one fail
   */
  static UndoPlan planUndo(
      Session session, Schema schema, UndoRecord record, boolean skipsMissingCounters)
      throws SQLException {
    return planUndo(session, schema, record, skipsMissingCounters, /* transactionId= */ 0);
  }

  /** {@code transactionId} is that of the stored records in {@code record}, or 0. */
  static UndoPlan planUndo(
      Session session,
      Schema schema,
      UndoRecord record,
      boolean skipsMissingCounters,
      long transactionId)
      throws SQLException {
    List<Change> changes = record.listChanges(Change.class);
    changes.removeIf(
        change ->
            !(change instanceof RowChange
                || change instanceof VersionChange
                || isAppliedAmount(change)));
    UndoPlanner planner =
        new UndoPlanner(session, schema, changes, skipsMissingCounters, transactionId);
    planner.lockRows(changes);
    List<RowChange> rowChanges = record.listChanges(RowChange.class);
    planner.keylessRows.lockRows(rowChanges);
    References references = References.analyzeRecord(session, schema, record);
    Map<Table, List<Tuple>> insertedRows = planner.findInsertedRows(rowChanges);
    planner.rows.forEach((table, images) -> planner.storedRows.put(table, new HashMap<>(images)));
    List<List<RowOperation>> statements = new ArrayList<>();
    for (int index = record.statements().size() - 1; index >= 0; index--) {
      List<RowOperation> operations = planner.revertStatement(record.statements().get(index));
      statements.add(operations);
      statements.add(listCorrections(operations));
    }
    statements.add(planner.versions.listRemainingIncrements());
    for (Change.ColumnTypes types : record.listChanges(Change.ColumnTypes.class)) {
      schema
          .findTable(() -> session, types.layout().table())
          .ifPresent(
              table ->
                  RecordedTypes.describeChangedTypes(types, table)
                      .forEach(planner.report::addProblem));
    }
    planner.bindings.getDroppedColumns().forEach(planner.report::addProblem);
    for (RowChange change : rowChanges) {
      Table table = planner.bindings.getBinding(change).table();
      session.getWrittenTables().recordWrite(table.getMetadata());
      if (!KeylessPlan.isKeyless(change)) {
        planner.restoredRows.putRow(
            table, change.getKey(), planner.getRows(table).get(change.getKey()));
      }
    }
    UndoPlan plan =
        new UndoPlan(
            statements,
            planner.storedRows,
            references,
            planner.report,
            planner.restoredRows,
            RecordedTypes.findTimeZone(record),
            listStatementZones(record));
    ConflictReport cascades = new ConflictReport();
    new CascadeCheck(session, schema, rowChanges, references, cascades)
        .reportChildren(insertedRows);
    if (cascades.isEmpty()) {
      return plan;
    }
    UndoPlan netPlan = plan.findNetPlan();
    if (netPlan != null && planner.removeReplacedRows(insertedRows)) {
      plan = netPlan;
    }
    new CascadeCheck(session, schema, rowChanges, references, planner.report)
        .reportChildren(insertedRows);
    return plan;
  }

  /** See {@link UndoPlan#statementZones}. Each recorded statement has two planned ones. */
  private static List<String> listStatementZones(UndoRecord record) {
    if (!RecordedTypes.hasSeveralTimeZones(record)) {
      return List.of();
    }
    List<String> zones = new ArrayList<>();
    String zone = Objects.requireNonNull(RecordedTypes.findTimeZone(record));
    for (int index = record.statements().size() - 1; index >= 0; index--) {
      zone =
          Objects.requireNonNullElse(
              RecordedTypes.findTimeZone(record.statements().get(index)), zone);
      zones.addAll(List.of(zone, zone));
    }
    zones.add(zone); // For the increments of versions.
    return List.copyOf(zones);
  }

  /**
   * Removes the rows whose referenced key exists after the undo too, and returns whether there are
   * any.
   */
  private boolean removeReplacedRows(Map<Table, List<Tuple>> insertedRows) {
    boolean hasRemoved = false;
    for (Map.Entry<Table, List<Tuple>> entry : insertedRows.entrySet()) {
      Table table = entry.getKey();
      if (table.getChildKeys().stream()
          .allMatch(key -> table.getKey().getNames().containsAll(key.parentColumns()))) {
        hasRemoved |=
            entry
                .getValue()
                .removeIf(image -> getRows(table).containsKey(table.getKey().selectValues(image)));
      }
    }
    return hasRemoved;
  }

  private static List<RowOperation> listCorrections(List<RowOperation> operations) {
    return operations.stream()
        .filter(
            each ->
                each instanceof RowOperation.Insert
                    && !each.table().getPolicy().triggerColumns().isEmpty())
        .<RowOperation>map(
            each -> new RowOperation.Correction(each.table(), each.key(), each.values()))
        .toList();
  }

  private static boolean isAppliedAmount(Change change) {
    return change instanceof CounterChange counter && !counter.isDeferred();
  }

  private void lockRows(List<Change> changes) throws SQLException {
    Map<Table, Set<Tuple>> keys = new LinkedHashMap<>();
    for (Change change : changes) {
      if ((change instanceof RowChange || skipsMissingCounters) && !KeylessPlan.isKeyless(change)) {
        keys.computeIfAbsent(bindings.getBinding(change).table(), table -> new LinkedHashSet<>())
            .add(change.getKey());
      }
    }
    for (Map.Entry<Table, Set<Tuple>> entry : keys.entrySet()) {
      Table table = entry.getKey();
      rows.put(table, RestoredRows.lockRows(session, table, entry.getValue()));
    }
  }

  private Map<Table, List<Tuple>> findInsertedRows(List<RowChange> changes) throws SQLException {
    Map<Table, List<Tuple>> insertedRows = new LinkedHashMap<>();
    for (RowChange change : changes) {
      Table table = bindings.getBinding(change).table();
      Tuple current = change.before() == null ? getRows(table).get(change.getKey()) : null;
      if (current != null) {
        insertedRows.computeIfAbsent(table, absent -> new ArrayList<>()).add(current);
      }
    }
    return insertedRows;
  }

  private List<RowOperation> revertStatement(List<Change> changes) throws SQLException {
    List<RowOperation> operations = new ArrayList<>();
    int firstEntryIndex = report.getEntryCount();
    for (int index = changes.size() - 1; index >= 0; index--) {
      if (changes.get(index) instanceof RowChange change) {
        (KeylessPlan.isKeyless(change) ? keylessRows.revertRow(change) : revertRow(change))
            .ifPresent(operations::add);
      } else if (changes.get(index) instanceof CounterChange change && !change.isDeferred()) {
        revertCounter(change).ifPresent(operations::add);
      }
    }
    report.findUnrestorableRows(changes, firstEntryIndex);
    return operations;
  }

  private Optional<RowOperation> revertRow(RowChange change) throws SQLException {
    LayoutBinding binding = bindings.getBinding(change);
    Table table = binding.table();
    Tuple key = change.getKey();
    RowId row = new RowId(table, key);
    Tuple current = getRows(table).get(key);
    Tuple before = change.before();
    reportDifferences(change, binding, current);
    if (before == null) {
      versions.computeUnusedVersion(row, current);
      getRows(table).remove(key);
      return Optional.of(new RowOperation.Delete(table, key));
    } else if (current == null && change.after() != null) {
      // An update's images omit the unchanged columns, so they cannot recreate a deleted row.
      return Optional.empty();
    }
    Map<Integer, @Nullable Object> values = binding.selectWritableValues(before);
    versions.putUnusedVersion(row, current, values);
    @Nullable Object[] restored =
        current == null ? table.createUnknownImage() : copyForUpdate(table, current);
    values.forEach((columnIndex, value) -> restored[columnIndex] = value);
    getRows(table).put(key, new Tuple(restored));
    return Optional.of(
        current == null
            ? new RowOperation.Insert(table, key, values)
            : new RowOperation.Update(table, key, values));
  }

  private Optional<RowOperation> revertCounter(CounterChange change) throws SQLException {
    LayoutBinding binding = bindings.getCounterBinding(change);
    Table table = binding.table();
    int columnIndex = binding.getCounterIndex();
    if (columnIndex == versions.findColumnIndex(new RowId(table, change.key()))) {
      return Optional.empty(); // The record predates the declaration, and a version only advances.
    }
    reservedRows.add(new RowId(table, change.key()));
    BigDecimal amount = change.amount().negate();
    Tuple current = getRows(table).get(change.key());
    if (current != null) {
      @Nullable Object[] restored = copyForUpdate(table, current);

      restored[columnIndex] =
          Counters.computeSum(table, columnIndex, restored[columnIndex], amount);
      getRows(table).put(change.key(), new Tuple(restored));
    } else if (skipsMissingCounters) {
      report.addSkippedCounter(change);
      return Optional.empty();
    }
    int versionIndex = versions.takeColumnIndex(new RowId(table, change.key()));
    return Optional.of(
        new RowOperation.Addition(table, change.key(), columnIndex, amount, versionIndex));
  }

  /** Returns {@code image} without the values that the database sets in an update. */
  private static @Nullable Object[] copyForUpdate(Table table, Tuple image) {
    @Nullable Object[] values = image.copyValues();
    table
        .getUpdateTimeColumns()
        .streamIndexes()
        .filter(index -> !table.getKey().contains(index))
        .forEach(index -> values[index] = Parameters.UNKNOWN_VALUE);
    return values;
  }

  private void reportDifferences(RowChange change, LayoutBinding binding, @Nullable Tuple current) {
    Table table = binding.table();
    Tuple after = change.after();
    List<String> columns = new ArrayList<>(0);
    if (current != null && after != null) {
      int versionIndex = versions.findColumnIndex(new RowId(table, change.getKey()));
      for (Map.Entry<Integer, @Nullable Object> value :
          binding.selectWritableValues(after).entrySet()) {
        Column column = table.getColumn(value.getKey());
        if (!column.codec().matchesRecordedValue(current.getValue(value.getKey()), value.getValue())
            && !mayChangeUnrecorded(table, value.getKey(), versionIndex)
            && !(column.hasTrait(Trait.TIMESTAMP)
                && reservedRows.contains(new RowId(table, change.getKey())))
            && !isUnreadTime(change, column)
            && !(column.hasTrait(Trait.AUTO_UPDATED)
                && Parameters.UNKNOWN_VALUE.equals(current.getValue(value.getKey())))) {
          columns.add(column.name());
        }
      }
    }
    if (!columns.isEmpty() || (current == null) != (after == null)) {
      reportRow(change, binding, current, columns);
    }
  }

  /**
   * Reports the row as it is stored, although later changes are already reverted in {@code
   * current}.
   */
  private void reportRow(
      RowChange change, LayoutBinding binding, @Nullable Tuple current, List<String> columns) {
    Tuple stored = storedRows.getOrDefault(binding.table(), Map.of()).get(change.getKey());
    Tuple after = change.after();
    if (current == null || stored == null || after == null) {
      report.addChangedRow(change, current == null ? null : binding.selectLayout(current), columns);
      return;
    }
    Tuple storedValues = binding.selectLayout(stored);
    Tuple revertedValues = binding.selectLayout(current);
    @Nullable Object[] expectedValues = after.copyValues();
    for (int position = 0; position < expectedValues.length; position++) {
      BigDecimal expected = Counters.toDecimal(expectedValues[position]);
      BigDecimal storedNumber = Counters.toDecimal(storedValues.getValue(position));
      BigDecimal reverted = Counters.toDecimal(revertedValues.getValue(position));
      if (after.hasSameValue(revertedValues, position)) {
        expectedValues[position] = storedValues.getValue(position);
      } else if (expected != null
          && storedNumber != null
          && reverted != null
          && storedNumber.compareTo(reverted) != 0) {
        expectedValues[position] =
            Counters.narrowDecimal(expected.add(storedNumber).subtract(reverted));
      }
    }
    report.addChangedRow(
        new RowChange(change.layout(), change.before(), new Tuple(expectedValues)),
        storedValues,
        columns);
  }

  /** Reservations, and the undo of a secondary row, write a row without recording its images. */
  private static boolean mayChangeUnrecorded(Table table, int columnIndex, int versionIndex) {
    Column column = table.getColumn(columnIndex);
    boolean isSetByTrigger = table.getPolicy().triggerColumns().contains(columnIndex);
    if (columnIndex == versionIndex) {
      return true;
    } else if (!table.getPolicy().lowerBounds().isEmpty()) {
      return isSetByTrigger || table.getPolicy().isModificationTime(column);
    }
    return versionIndex >= 0
        && isSetByTrigger
        && (column.hasTrait(Trait.TIMESTAMP) || column.hasTrait(Trait.EXACT_NUMERIC));
  }

  private Map<Tuple, Tuple> getRows(Table table) {
    return rows.computeIfAbsent(table, absent -> new HashMap<>());
  }

  /** A branch reads a row's {@code ON UPDATE} time only after its last update of that row. */
  private static boolean isUnreadTime(RowChange change, Column column) {
    Tuple before = change.before();
    return column.hasTrait(Column.Trait.AUTO_UPDATED)
        && before != null
        && before.hasSameValue(
            requireNonNull(change.after()), change.layout().columns().indexOf(column.name()));
  }
}
