package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.phasetwo.KeylessPlan.RowValue;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.References;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reports the rows of other writers that deleting a transaction's inserted rows would reach. */
final class CascadeCheck {
  private final Session session;
  private final Schema schema;
  private final List<RowChange> changes;
  private final References references;
  private final ConflictReport report;
  private final Set<RowId> reportedRows = new HashSet<>();

  /** The keys of the child rows whose reference the transaction wrote. */
  private final Map<ForeignKey, Set<Tuple>> ownKeys = new HashMap<>();

  CascadeCheck(
      Session session,
      Schema schema,
      List<RowChange> changes,
      References references,
      ConflictReport report) {
    this.session = session;
    this.schema = schema;
    this.changes = changes;
    this.references = references;
    this.report = report;
  }

  void reportChildren(Map<Table, List<Tuple>> insertedRows) throws SQLException {
    for (Map.Entry<Table, List<Tuple>> entry : insertedRows.entrySet()) {
      reportChildren(entry.getKey(), entry.getValue());
    }
  }

  private void reportChildren(Table parent, List<Tuple> images) throws SQLException {
    session.getWrittenTables().recordWrite(parent.getMetadata());
    session.getWrittenTables().recordReferencedChange(parent.getMetadata());
    String missingPrivilege = parent.getMetadata().missingPrivilege();
    if (missingPrivilege != null) {
      report.addProblem(
          "Rows of " + parent + " cannot be deleted safely, because " + missingPrivilege);
    }
    parent.excludeNewChildren(session, images);
    for (ForeignKey key : parent.getChildKeys()) {
      Table child =
          key.deleteAction() == ForeignKey.Action.RESTRICT
              ? null
              : schema.findTable(() -> session, key.childTable()).orElse(null);
      if (child != null) {
        List<Tuple> children = readForeignChildren(parent, images, key, child);
        children.forEach(image -> report.addReferencingRow(child, image, parent));
        if (key.deleteAction() == ForeignKey.Action.CASCADE) {
          children.removeIf(image -> !reportedRows.add(new RowId(child, image)));
          if (!children.isEmpty()) {
            reportChildren(child, children);
          }
        }
      }
    }
  }

  /** Returns the children of {@code images} whose reference the transaction did not write. */
  private List<Tuple> readForeignChildren(
      Table parent, List<Tuple> images, ForeignKey key, Table child) throws SQLException {
    ColumnList parentColumns = parent.createColumnList(key.parentColumns());
    List<Tuple> children =
        child.readRows(
            session,
            child.createColumnList(key.childColumns()),
            parentColumns,
            images.stream()
                .map(parentColumns::selectValues)
                .filter(value -> !references.wasOrphaned(key, value))
                .toList(),
            "");
    if (!child.hasKey()) {
      removeOwnKeylessRows(child, children);
      return children;
    }
    Set<Tuple> keys = ownKeys.computeIfAbsent(key, absent -> collectOwnKeys(key, child));
    children.removeIf(image -> keys.contains(child.getKey().selectValues(image)));
    return children;
  }

  /** A layout with more columns matches fewer rows, so it takes its rows first. */
  private void removeOwnKeylessRows(Table child, List<Tuple> children) throws SQLException {
    LayoutBindings bindings = new LayoutBindings(session, schema);
    List<List<RowChange>> insertGroups =
        streamChanges(child)
            .filter(change -> change.after() != null)
            .collect(Collectors.groupingBy(RowChange::layout))
            .values()
            .stream()
            .sorted(Comparator.comparingInt(group -> -group.get(0).layout().columns().size()))
            .toList();
    for (List<RowChange> inserts : insertGroups) {
      LayoutBinding binding = bindings.getBinding(inserts.get(0));
      Map<RowValue, Integer> ownCounts = new HashMap<>();
      for (RowChange insert : inserts) {
        Tuple image = KeylessPlan.createImage(binding, Objects.requireNonNull(insert.after()));
        ownCounts.merge(RowValue.create(insert, binding, image), 1, Integer::sum);
      }
      children.removeIf(
          image ->
              ownCounts.merge(RowValue.create(inserts.get(0), binding, image), -1, Integer::sum)
                  >= 0);
    }
  }

  private Set<Tuple> collectOwnKeys(ForeignKey key, Table child) {
    // No change lists a generated column.
    boolean isGenerated = !child.getStoredColumns().getNames().containsAll(key.childColumns());
    return streamChanges(child)
        .filter(change -> isGenerated || writesAnyColumn(change, key.childColumns()))
        .map(Change::getKey)
        .collect(Collectors.toSet());
  }

  private Stream<RowChange> streamChanges(Table table) {
    return changes.stream().filter(change -> change.layout().table().equals(table.getName()));
  }

  private static boolean writesAnyColumn(RowChange change, List<String> columnNames) {
    List<String> columns = change.layout().columns();
    int firstIndex = change.before() == null ? 0 : change.layout().keyColumnCount();
    return !Collections.disjoint(columns.subList(firstIndex, columns.size()), columnNames);
  }
}
