package dev.quorate.jdbc.internal.phasetwo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Confines a trial to the tables whose old rows the server may reject, and those on which their
 * undo depends. The undo of any other, such as a table without a key, could lock unrelated rows.
 */
final class UncertainChanges {
  private UncertainChanges() {}

  /** Returns that part of {@code record}, or null if it is empty or permits no trial. */
  static @Nullable UndoRecord selectChanges(Session session, Schema schema, UndoRecord record)
      throws SQLException {
    List<RowChange> changes = record.listChanges(RowChange.class);
    Set<TableName> names = new HashSet<>();
    Deque<Table> pendingTables = new ArrayDeque<>();
    Set<List<Object>> insertedRows = new HashSet<>(); // The server has just accepted their values.
    for (RowChange change : changes) {
      if (change.before() == null) {
        insertedRows.add(UndoTrial.getRowIdentity(change));
      } else if (KeylessPlan.isKeyless(change)
          || !insertedRows.contains(UndoTrial.getRowIdentity(change))) {
        schema
            .findTable(() -> session, change.layout().table())
            .filter(
                table ->
                    table.getMetadata().undoLimits().mayRejectOldRow()
                        && mayHaveInvalidValue(session, change)
                        && names.add(table.getName()))
            .ifPresent(pendingTables::add);
      }
    }
    if (names.isEmpty()) {
      return null;
    }
    List<TableName> writtenNames = FormerSchemas.listTables(List.of(record));
    while (!pendingTables.isEmpty()) {
      Table table = pendingTables.remove();
      if (!permitsTrial(schema, table)) {
        return null;
      }
      for (ForeignKey key : table.getMetadata().foreignKeys()) {
        for (TableName name : List.of(key.parentTable(), key.childTable())) {
          if (writtenNames.contains(name)
              && changes.stream().anyMatch(change -> changesReferencedValue(change, key))
              && names.add(name)) {
            schema.findTable(() -> session, name).ifPresent(pendingTables::add);
          }
        }
      }
    }
    UndoRecord selected = UndoRecord.createEmpty();
    for (List<Change> statement : record.statements()) {
      selected
          .statements()
          .add(
              statement.stream()
                  .filter(change -> names.contains(change.layout().table()))
                  .toList());
    }
    selected.statements().removeIf(List::isEmpty);
    return selected;
  }

  /** Returns whether every table of {@code record} permits a trial. */
  static boolean permitsFullTrial(Session session, Schema schema, UndoRecord record)
      throws SQLException {
    for (TableName name : FormerSchemas.listTables(List.of(record))) {
      if (!schema
          .findTable(() -> session, name)
          .map(table -> permitsTrial(schema, table))
          .orElse(true)) {
        return false;
      }
    }
    return true;
  }

  /** On MariaDB, whose trials can deadlock, only an empty spatial value is in question. */
  private static boolean mayHaveInvalidValue(Session session, RowChange change) {
    return session.getDialect().getConstraintControl() != ConstraintControl.MYSQL
        || Arrays.stream(requireNonNull(change.before()).copyValues())
            .anyMatch(value -> value instanceof byte[] bytes && bytes.length == 0);
  }

  private static boolean changesReferencedValue(RowChange change, ForeignKey key) {
    List<String> columns = change.layout().columns();
    return change.layout().table().equals(key.parentTable())
        && (change.before() == null
            || change.after() == null
            || !Collections.disjoint(
                columns.subList(change.layout().keyColumnCount(), columns.size()),
                key.parentColumns()));
  }

  /**
   * Returns false if a trial could fail for a privilege that only phase two has, or would run code
   * that is declared safe, whose effects can outlast the savepoint.
   */
  private static boolean permitsTrial(Schema schema, Table table) {
    return !table.getPolicy().hasSafeTriggers()
        && table.getMetadata().listImplicitCalls().isEmpty()
        && (!schema.hasPhaseTwoAccount() || table.getMetadata().deniedPrivileges().isEmpty());
  }
}
