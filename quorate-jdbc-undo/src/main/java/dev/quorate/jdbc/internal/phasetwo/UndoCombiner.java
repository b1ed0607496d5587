package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.RecordedTypes;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Merges the records of rolled-back transactions, so that one plan and a few statements undo them
 * all. Their write locks are disjoint, so any interleaving of their statements is a history that
 * one transaction could have had. See journal/decisions/undo/combined-undos.md.
 */
final class UndoCombiner {
  /** Records of one shape are merged statement by statement, which puts equal writes in a row. */
  private record Shape(
      List<TableName> statementTables, @Nullable String timeZone, boolean runsStoredCode) {}

  private final Map<Shape, UndoRecord> recordsByShape = new LinkedHashMap<>();
  private final Set<RowId> rows = new HashSet<>();

  /** Returns false if {@code record}, with all branches of a transaction, needs its own plan. */
  boolean tryAddRecord(Session session, Schema schema, UndoRecord record) throws SQLException {
    // A span belongs to one trace.
    if (record.conflictDigest() != null || RecordedTypes.findTraceParent(List.of(record)) != null) {
      return false;
    }
    List<TableName> statementTables = new ArrayList<>();
    List<RowId> recordedRows = new ArrayList<>();
    boolean runsStoredCode = false;
    boolean restoresValues = false;
    for (List<Change> statement : record.statements()) {
      for (Change change : statement) {
        Table table = schema.findTable(() -> session, change.layout().table()).orElse(null);
        if (table == null) {
          return false;
        }
        runsStoredCode |= mayWriteOtherRows(table);
        if (isChangeOfKeyedRow(change)) {
          restoresValues |= !(change instanceof Change.RowChange row && row.before() == null);
          recordedRows.add(new RowId(table, change.getKey()));
        } else if (!(change instanceof Change.ColumnTypes)) {
          return false;
        }
      }
      if (statement.isEmpty()) {
        return false;
      }
      statementTables.add(statement.get(0).layout().table());
    }
    if ((runsStoredCode && restoresValues) || recordedRows.stream().anyMatch(rows::contains)) {
      return false;
    }
    rows.addAll(recordedRows);
    List<List<Change>> merged =
        recordsByShape
            .computeIfAbsent(
                new Shape(statementTables, RecordedTypes.findTimeZone(record), runsStoredCode),
                absent -> UndoRecord.createEmpty())
            .statements();
    for (int index = 0; index < statementTables.size(); index++) {
      if (index == merged.size()) {
        merged.add(new ArrayList<>());
      }
      merged.get(index).addAll(record.statements().get(index));
    }
    return true;
  }

  Collection<UndoRecord> getMergedRecords() {
    return recordsByShape.values();
  }

  /**
   * A plan would overwrite what stored code writes, in the undo of one transaction, to a row of
   * another. That does not concern a plan that only deletes inserted rows.
   */
  private static boolean mayWriteOtherRows(Table table) {
    return (table.hasTriggers() && !table.getPolicy().triggers().onlyAssignColumns())
        || !table.getMetadata().listImplicitCalls().isEmpty();
  }

  private static boolean isChangeOfKeyedRow(Change change) {
    return change instanceof Change.VersionChange
        || (change instanceof Change.RowChange && !KeylessPlan.isKeyless(change));
  }
}
