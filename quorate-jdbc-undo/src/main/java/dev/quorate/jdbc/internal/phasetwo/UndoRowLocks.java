package dev.quorate.jdbc.internal.phasetwo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which database locks the undos of one batch wait for, and in which order. See
 * journal/decisions/undo/lock-order.md.
 *
 * <p>No global lock keeps branches from a <b>shared row</b>, on which an undo reverts an addition.
 * So the first undo of a local transaction that has such rows locks them in the order of its
 * branches, and the later ones wait for no row. After a lock timeout, the batch also waits for no
 * row that only an outside session can hold.
 */
final class UndoRowLocks {
  /** Up to this many shared rows are locked one by one. */
  private static final int MAX_ORDERED_ROW_COUNT = 8;

  /** A row by the name of its table, which outlasts a reload of the definitions. */
  record Row(TableName table, Tuple key) {}

  /** Whether an undo can proceed. */
  enum Result {
    READY,
    /** It has to wait for a row, and may do so in the next local transaction. */
    POSTPONED,
    /** It has to wait for a row, and may do so in a later batch. */
    BLOCKED
  }

  private final Session session;
  private final UndoAttempts attempts;
  private final Map<TableName, Table> tables = new HashMap<>();

  /** The shared rows that the open local transaction holds, and those that it found locked. */
  private final Set<Row> heldRows = new HashSet<>();

  private final Set<Row> skippedRows = new HashSet<>();

  private final Set<Row> timedOutRows = new HashSet<>();
  private final Set<TableName> timedOutTables = new HashSet<>();
  private boolean hasTimedOut;

  UndoRowLocks(Session session, UndoAttempts attempts) {
    this.session = session;
    this.attempts = attempts;
  }

  void startTransaction() {
    heldRows.clear();
    skippedRows.clear();
  }

  void recordLockTimeout() {
    hasTimedOut = true;
  }

  /** Precedes the undo of {@code record}, and writes nothing. */
  Result lockRows(long transactionId, UndoRecord record, LayoutBindings bindings)
      throws SQLException {
    Set<Row> sharedRows = new LinkedHashSet<>();
    for (CounterChange change : record.listChanges(CounterChange.class)) {
      if (!change.isDeferred()) {
        sharedRows.add(findRow(change, bindings));
      }
    }
    boolean holdsSharedRows = !heldRows.isEmpty();
    if (sharedRows.isEmpty() && !holdsSharedRows && !hasTimedOut) {
      return Result.READY;
    }
    Set<Row> exclusiveRows = new LinkedHashSet<>();
    for (RowChange change : record.listChanges(RowChange.class)) {
      if (!KeylessPlan.isKeyless(change)) {
        sharedRows.remove(findRow(change, bindings));
        exclusiveRows.add(findRow(change, bindings));
      }
    }
    sharedRows.removeAll(heldRows);
    if (!Collections.disjoint(record.listTables(), timedOutTables)
        || !Collections.disjoint(sharedRows, timedOutRows)) {
      return Result.BLOCKED;
    } else if (holdsSharedRows && !Collections.disjoint(sharedRows, skippedRows)) {
      return Result.POSTPONED;
    } else if ((holdsSharedRows || hasTimedOut) && !lockFreeRows(exclusiveRows).isEmpty()) {
      return hasTimedOut ? Result.BLOCKED : Result.POSTPONED;
    }
    if (holdsSharedRows) {
      if (skippedRows.addAll(lockFreeRows(sharedRows))) {
        return Result.POSTPONED;
      }
    } else if (hasTimedOut || sharedRows.size() + exclusiveRows.size() > 1) {
      lockInOrder(transactionId, sharedRows);
    }
    heldRows.addAll(sharedRows);
    return Result.READY;
  }

  /**
   * A row that an attempt has waited for in vain goes first in the next one. Repeating that arrives
   * at the order of the other sessions, if that differs from the recorded one.
   */
  private void lockInOrder(long transactionId, Set<Row> rows) throws SQLException {
    Set<Row> remainingRows = new LinkedHashSet<>(rows);
    for (Row row : attempts.listContendedRows(transactionId)) {
      if (remainingRows.remove(row)) {
        awaitRow(transactionId, row);
      }
    }
    for (Row row :
        remainingRows.size() > MAX_ORDERED_ROW_COUNT
            ? lockFreeRows(remainingRows)
            : remainingRows) {
      awaitRow(transactionId, row);
    }
  }

  private void awaitRow(long transactionId, Row row) throws SQLException {
    try {
      readKeys(row.table, List.of(row.key), session.getDialect().getLockingClause(null));
    } catch (SQLException failure) {
      attempts.recordContendedRow(transactionId, row);
      if (isLockTimeout(failure)) {
        timedOutRows.add(row);
      }
      throw failure;
    }
  }

  /** Locks those {@code rows} that no other session holds, and returns the other existing ones. */
  private List<Row> lockFreeRows(Collection<Row> rows) throws SQLException {
    Map<TableName, Set<Tuple>> keysByTable = new LinkedHashMap<>();
    for (Row row : rows) {
      keysByTable.computeIfAbsent(row.table, absent -> new LinkedHashSet<>()).add(row.key);
    }
    String clause = session.getDialect().getLockingClause(null) + " SKIP LOCKED";
    Set<Row> lockedRows = new HashSet<>();
    for (Map.Entry<TableName, Set<Tuple>> entry : keysByTable.entrySet()) {
      TableName table = entry.getKey();
      Set<Tuple> keys = entry.getValue();
      try {
        readKeys(table, keys, clause).forEach(keys::remove);
        readKeys(table, keys, "").forEach(key -> lockedRows.add(new Row(table, key)));
      } catch (SQLException failure) {
        if (isLockTimeout(failure)) {
          timedOutTables.add(table);
        }
        throw failure;
      }
    }
    List<Row> orderedRows = new ArrayList<>(rows);
    orderedRows.retainAll(lockedRows);
    return orderedRows;
  }

  private List<Tuple> readKeys(TableName name, Collection<Tuple> keys, String lockingClause)
      throws SQLException {
    Table table = requireNonNull(tables.get(name));
    return table.readValues(session, table.getKey(), List.copyOf(keys), lockingClause);
  }

  private Row findRow(Change change, LayoutBindings bindings) throws SQLException {
    tables.put(change.layout().table(), bindings.getBinding(change).table());
    return new Row(change.layout().table(), change.getKey());
  }

  private boolean isLockTimeout(SQLException failure) {
    return session.getDialect().classifyFailure(failure) == FailureKind.LOCK_TIMEOUT;
  }
}
