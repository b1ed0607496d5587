package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.KeylessRows;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows that a statement may delete, and the rows that foreign-key actions then change. */
final class Deletion {
  private record Rows(Table table, List<Tuple> images) {}

  private record RowId(TableName table, Tuple key, int copyNumber) {}

  private final Capture capture;

  /** Parents precede their children, and each row occurs once. */
  private final List<Rows> affectedRows = new ArrayList<>();

  private final Set<RowId> affectedIds = new HashSet<>();
  private final Set<RowId> deletedIds = new HashSet<>();

  Deletion(Capture capture) {
    this.capture = capture;
  }

  /** Locks and reads every row that deleting the locked rows {@code images} can change. */
  static Deletion prepareDeletion(Capture capture, Table table, List<Tuple> images)
      throws SQLException {
    Deletion deletion = new Deletion(capture);
    deletion.addLockedRows(table, images, true);
    return deletion;
  }

  /** Adds rows that the statement may change, with their cascades if it {@code mayDelete} them. */
  void addLockedRows(Table table, List<Tuple> images, boolean mayDelete) throws SQLException {
    Deque<Rows> parents = new ArrayDeque<>();
    addRows(table, images, mayDelete, parents);
    while (!parents.isEmpty()) {
      Rows parent = parents.remove();
      parent.table.excludeNewChildren(capture.getSession(), parent.images);
      for (ForeignKey foreignKey : parent.table.getChildKeys()) {
        if (foreignKey.deleteAction() != ForeignKey.Action.RESTRICT) {
          addChildren(parent, foreignKey, parents);
        }
      }
    }
  }

  boolean hasCascades() {
    return affectedRows.size() > 1;
  }

  /** Reads the rows again and records their changes, children first so that undo ends with them. */
  void recordChanges() throws SQLException {
    recordChanges(Set.of());
  }

  /** Also records {@code replacedRows} of {@code table} as deleted, although their keys exist. */
  void recordChanges(Table table, List<Tuple> replacedRows) throws SQLException {
    recordChanges(
        table.selectKeys(replacedRows).stream()
            .map(key -> new RowId(table.getName(), key, 1))
            .collect(Collectors.toSet()));
  }

  private void recordChanges(Set<RowId> replacedIds) throws SQLException {
    for (int index = affectedRows.size() - 1; index >= 0; index--) {
      Table table = affectedRows.get(index).table;
      List<Tuple> images = affectedRows.get(index).images;
      if (!table.hasKey()) {
        List<Tuple> scope = new KeylessRows(table).lockScope(capture.getSession(), images);
        for (Tuple before : RowSets.subtractRows(table, images, scope)) {
          capture.recordRow(table, before, null);
        }
        continue;
      }
      Map<Tuple, Tuple> remaining =
          table.indexImages(table.lockRows(capture.getSession(), table.selectKeys(images)));
      for (Tuple before : images) {
        Tuple key = table.getKey().selectValues(before);
        boolean isReplaced = replacedIds.contains(new RowId(table.getName(), key, 1));
        capture.recordRow(table, before, isReplaced ? null : remaining.get(key));
      }
    }
  }

  private void addChildren(Rows parent, ForeignKey foreignKey, Deque<Rows> parents)
      throws SQLException {
    Table child = capture.getSchema().findTable(capture, foreignKey.childTable()).orElse(null);
    String reason = child == null ? "it is not visible" : child.getPolicy().refusalReason();
    boolean isCascade = foreignKey.deleteAction() == ForeignKey.Action.CASCADE;
    if (child != null
        && !isCascade
        && (!child.hasKey()
            || !Collections.disjoint(
                foreignKey.childColumns(), child.getPolicy().immutableColumns()))) {
      reason = "the foreign key's action changes a key";
    }
    if (child != null && reason == null && capture.getBranch() != null) {
      reason = child.getMetadata().missingPrivilege();
    }
    if (child == null || reason != null) {
      // A local write then runs uncaptured, and waits for the writers of the tables that it
      // reaches.
      throw createRefusal(foreignKey, reason);
    }
    capture.prepareWrite(child);
    ColumnList parentColumns = parent.table.createColumnList(foreignKey.parentColumns());
    List<Tuple> images =
        child.readRows(
            capture.getSession(),
            child.createColumnList(foreignKey.childColumns()),
            parentColumns,
            parent.images.stream().map(parentColumns::selectValues).toList(),
            capture.getSession().getDialect().getLockingClause(null));
    reason = child.findMissingUndoPrivilege(isCascade ? WriteKind.DELETE : WriteKind.UPDATE);
    if (reason != null && !images.isEmpty() && capture.getBranch() != null) {
      throw createRefusal(foreignKey, reason);
    }
    capture.countWrittenRows(images.size());
    addRows(child, images, isCascade, parents);
  }

  private static SQLException createRefusal(ForeignKey foreignKey, @Nullable String reason) {
    return SqlErrors.createRefusal(
        "a DELETE that cascades to " + foreignKey.childTable() + ", because " + reason);
  }

  private void addRows(Table table, List<Tuple> images, boolean isDeleted, Deque<Rows> parents) {
    List<Tuple> newlyAffected = new ArrayList<>();
    List<Tuple> newlyDeleted = new ArrayList<>();
    Map<Tuple, Integer> copyCounts = new HashMap<>();
    for (Tuple image : images) {
      Tuple key = RowSets.getIdentity(table, image);
      RowId id =
          new RowId(
              table.getName(), key, table.hasKey() ? 1 : copyCounts.merge(key, 1, Integer::sum));
      if (affectedIds.add(id)) {
        newlyAffected.add(image);
      }
      if (isDeleted && deletedIds.add(id)) {
        newlyDeleted.add(image);
      }
    }
    if (!newlyAffected.isEmpty()) {
      affectedRows.add(new Rows(table, newlyAffected));
    }
    if (!newlyDeleted.isEmpty()) {
      parents.add(new Rows(table, newlyDeleted));
    }
  }
}
