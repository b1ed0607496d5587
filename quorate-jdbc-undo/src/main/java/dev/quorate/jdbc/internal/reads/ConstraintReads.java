package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TriggerEffects;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Insert;
import dev.quorate.jdbc.internal.sql.ParsedStatement.InsertRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rows that the database reads to enforce the keys of one written table. */
final class ConstraintReads {
  private final NameResolver resolver;
  private final Table table;
  private final Dependencies reads;

  /** The columns whose values the database or a trigger may compute. */
  private final Set<Integer> computedColumns = new HashSet<>();

  ConstraintReads(NameResolver resolver, Table table, Dependencies reads) {
    this.resolver = resolver;
    this.table = table;
    this.reads = reads;
    TriggerEffects triggers = table.getPolicy().triggers();
    for (int index = 0; index < table.getColumnCount(); index++) {
      if (table.getColumn(index).hasTrait(Trait.GENERATED)
          || triggers.mayAssignOtherColumns()
          || triggers.assignedColumns().contains(index)) {
        computedColumns.add(index);
      }
    }
  }

  void addInsert(Insert statement) throws SQLException {
    if (statement.rows().isEmpty()) {
      addNewValues(index -> true, index -> null);
    }
    for (InsertRow row : statement.rows()) {
      Map<Integer, Operand> values = new HashMap<>();
      for (int position = 0; position < row.values().size(); position++) {
        values.put(
            position < statement.columns().size()
                ? table.findColumn(statement.columns().get(position))
                : position,
            row.values().get(position));
      }
      // Without a column list, SQLite omits generated columns from the row.
      boolean hasKnownPositions =
          !statement.columns().isEmpty()
              || row.values().size()
                  == table.getMetadata().columns().stream()
                      .filter(column -> !column.hasTrait(Trait.HIDDEN))
                      .count();
      addNewValues(
          index -> true,
          index ->
              hasKnownPositions
                  ? convertOperand(index, values.getOrDefault(index, new Operand.Default()))
                  : null);
    }
  }

  /**
   * Adds the reads of an update.
   *
   * @param oldValues what is known about each column of the updated rows
   * @param cascades receives the tables that a foreign-key action may write
   */
  void addUpdate(
      List<Assignment> assignments,
      IntFunction<@Nullable ValueSource> oldValues,
      IndirectAccess cascades)
      throws SQLException {
    Map<Integer, Operand> values = new HashMap<>();
    assignments.forEach(
        assignment -> values.put(table.findColumn(assignment.column().name()), assignment.value()));
    // An unknown name may be a field of any column.
    Predicate<Integer> isChanged =
        index ->
            values.containsKey(index) || values.containsKey(-1) || computedColumns.contains(index);
    addNewValues(
        isChanged,
        index ->
            isChanged.test(index)
                ? convertOperand(index, values.getOrDefault(index, new Operand.Expression(false)))
                : oldValues.apply(index));
    for (ForeignKey key : table.getChildKeys()) {
      if (table.createColumnList(key.parentColumns()).streamIndexes().anyMatch(isChanged::test)) {
        addChildren(key, key.updateAction(), oldValues, cascades);
      }
    }
  }

  /** Like {@link #addUpdate}. */
  void addDelete(IntFunction<@Nullable ValueSource> oldValues, IndirectAccess cascades)
      throws SQLException {
    for (ForeignKey key : table.getChildKeys()) {
      addChildren(key, key.deleteAction(), oldValues, cascades);
    }
  }

  private void addNewValues(Predicate<Integer> isChanged, IntFunction<@Nullable ValueSource> values)
      throws SQLException {
    TableMetadata metadata = table.getMetadata();
    List<List<String>> uniqueKeys = new ArrayList<>(metadata.uniqueKeys());
    uniqueKeys.add(metadata.primaryKey());
    for (List<String> names : uniqueKeys) {
      ColumnList key = table.createColumnList(names);
      if (key.streamIndexes().anyMatch(isChanged::test)) {
        reads.addRead(
            TableRead.readByAnyLookup(
                table,
                Lookup.listLookups(
                    table,
                    index ->
                        key.contains(index)
                                && !table.getColumn(index).hasTrait(Trait.NULLS_NOT_DISTINCT)
                            ? values.apply(index)
                            : null)));
      }
    }
    for (ForeignKey key : metadata.foreignKeys()) {
      if (key.childTable().equals(table.getName())
          && table.createColumnList(key.childColumns()).streamIndexes().anyMatch(isChanged::test)) {
        addParent(key, values);
      }
    }
  }

  private void addParent(ForeignKey key, IntFunction<@Nullable ValueSource> values)
      throws SQLException {
    Table parent = resolver.findTable(key.parentTable()).orElse(null);
    if (parent == null) {
      return;
    }
    List<Lookup> lookups = new ArrayList<>();
    for (Lookup lookup : listLookups(parent, key.parentColumns(), key.childColumns(), values)) {
      boolean isWholeKey = lookup.values().size() == key.parentColumns().size();
      lookups.add(new Lookup(parent, lookup.index(), lookup.values(), isWholeKey));
    }
    reads.addRead(TableRead.readByAnyLookup(parent, lookups));
  }

  private void addChildren(
      ForeignKey key,
      ForeignKey.Action action,
      IntFunction<@Nullable ValueSource> oldValues,
      IndirectAccess cascades)
      throws SQLException {
    Table child = resolver.findTable(key.childTable()).orElse(null);
    if (child != null && action != ForeignKey.Action.RESTRICT) {
      cascades.addWrite(child);
    } else if (child != null) {
      reads.addRead(
          TableRead.readByAnyLookup(
              child, listLookups(child, key.childColumns(), key.parentColumns(), oldValues)));
    }
  }

  /** Seeks the {@code values} of this table's {@code ownNames} in {@code otherNames}. */
  private List<Lookup> listLookups(
      Table other,
      List<String> otherNames,
      List<String> ownNames,
      IntFunction<@Nullable ValueSource> values) {
    ColumnList own = table.createColumnList(ownNames);
    return Lookup.listLookups(
        other,
        index -> {
          int position = otherNames.indexOf(other.getColumn(index).name());
          return position >= 0
                  && Comparison.haveSameDomain(
                      other.findComparison(index), table.findComparison(own.getIndex(position)))
              ? values.apply(own.getIndex(position))
              : null;
        });
  }

  /** Returns no values for NULL and for a generated key, which conflict with nothing. */
  private @Nullable ValueSource convertOperand(int columnIndex, Operand operand) {
    Column column = table.getColumn(columnIndex);
    if (computedColumns.contains(columnIndex)) {
      return null;
    } else if (operand instanceof Operand.Default) {
      return column.hasTrait(Trait.AUTO_INCREMENT) || !column.hasTrait(Trait.HAS_DEFAULT)
          ? new ValueSource.Operands(List.of())
          : null;
    }
    Comparison comparison = table.findComparison(columnIndex);
    // IGNORE and a non-strict sql_mode replace NULL by the implicit default of the type.
    boolean replacesNull =
        column.hasTrait(Trait.NOT_NULL) && !column.hasTrait(Trait.AUTO_INCREMENT);
    return new ValueSource.Operands(
        List.of(operand),
        value ->
            value == null
                ? replacesNull
                : comparison != null && comparison.conversionTest().test(value));
  }
}
