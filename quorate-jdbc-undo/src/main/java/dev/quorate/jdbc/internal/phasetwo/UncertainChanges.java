package dev.quorate.jdbc.internal.phasetwo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Confines a trial to the tables whose old rows the server may reject, and those on which their
 * undo depends. The undo of any other, such as a table without a key, could lock unrelated rows.
 */
final class UncertainChanges {
  private UncertainChanges() {}

  /** Refuses {@code record} if its undo writes a row under a check whose result can change. */
  static void refuseMutableChecks(Session session, Schema schema, UndoRecord record)
      throws SQLException {
    for (List<Change> statement : record.statements()) {
      for (Change change : statement) {
        Table table =
            isUndoneByWrite(change)
                ? schema.findTable(() -> session, change.layout().table()).orElse(null)
                : null;
        String problem = table == null ? null : schema.findMutableCheck(table);
        if (problem != null && !isVersionOfRecordedRow(record, change)) {
          throw SqlErrors.createRefusal("a write to " + table + ", because " + problem);
        }
      }
    }
  }

  /** Returns whether the undo of {@code change} inserts or updates a row. */
  private static boolean isUndoneByWrite(Change change) {
    return change instanceof RowChange row
        ? row.before() != null
        : (change instanceof Change.CounterChange || change instanceof Change.VersionChange);
  }

  /** Any other version is that of a secondary row, and its undo updates the row that holds it. */
  private static boolean isVersionOfRecordedRow(UndoRecord record, Change change) {
    return change instanceof Change.VersionChange
        && record.listChanges(RowChange.class).stream()
            .map(UndoTrial::getRowIdentity)
            .anyMatch(List.of(change.layout().table(), change.getKey())::equals);
  }

  /**
   * Returns that part of {@code record}, or null if it is empty.
   *
   * @throws SQLFeatureNotSupportedException if it needs a trial that cannot run
   */
  static @Nullable UndoRecord selectChanges(Session session, Schema schema, UndoRecord record)
      throws SQLException {
    List<RowChange> changes = record.listChanges(RowChange.class);
    Set<TableName> names = new CompactSet<>();
    Deque<Table> pendingTables = new ArrayDeque<>();
    Set<List<Object>> insertedRows =
        new CompactSet<>(); // The server has just accepted their values.
    for (RowChange change : changes) {
      if (change.before() == null) {
        insertedRows.add(UndoTrial.getRowIdentity(change));
      } else if (KeylessPlan.isKeyless(change)
          || !insertedRows.contains(UndoTrial.getRowIdentity(change))) {
        schema
            .findTable(() -> session, change.layout().table())
            .filter(
                table ->
                    hasUncertainConstraints(table)
                        && (permitsTrial(schema, table)
                            || !listUndeclaredChecks(schema, table).isEmpty())
                        && mayHaveInvalidValue(session, change)
                        && names.add(table.getName()))
            .ifPresent(pendingTables::add);
      }
    }
    if (names.isEmpty()) {
      return null;
    }
    List<TableName> writtenNames = FormerSchemas.listTables(List.of(record));
    List<String> undeclaredChecks =
        pendingTables.stream()
            .flatMap(table -> listUndeclaredChecks(schema, table).stream())
            .toList();
    while (!pendingTables.isEmpty()) {
      Table table = pendingTables.remove();
      String problem = findTrialProblem(schema, table);
      if (problem != null && undeclaredChecks.isEmpty()) {
        return null;
      } else if (problem != null) {
        throw SqlErrors.createRefusal(
            "a write whose undo the constraints %s may reject. It cannot try that undo, because %s. If every row satisfies them, pass their names to declareCheckSafe"
                .formatted(undeclaredChecks, problem));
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

  /** If no updated or deleted row has such a table, {@link #selectChanges} returns null. */
  static boolean hasUncertainConstraints(Table table) {
    return !table.getMetadata().undoLimits().uncertainConstraints().isEmpty();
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

  private static List<String> listUndeclaredChecks(Schema schema, Table table) {
    return table.getMetadata().undoLimits().uncertainConstraints().stream()
        .filter(name -> !schema.isSafeCheck(name))
        .toList();
  }

  private static boolean permitsTrial(Schema schema, Table table) {
    return findTrialProblem(schema, table) == null;
  }

  /** The effects of code that is declared safe can outlast the savepoint of a trial. */
  private static @Nullable String findTrialProblem(Schema schema, Table table) {
    if (table.getPolicy().hasSafeTriggers() || !table.getMetadata().listImplicitCalls().isEmpty()) {
      return table + " runs code that is declared safe";
    }
    return schema.hasPhaseTwoAccount() && !table.getMetadata().deniedPrivileges().isEmpty()
        ? "the account lacks " + table.getMetadata().deniedPrivileges() + " for " + table
        : null;
  }
}
