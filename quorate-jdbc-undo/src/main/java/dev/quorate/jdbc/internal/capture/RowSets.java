package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.protocol.LockKey;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Set operations on the row images of one table. */
final class RowSets {
  private RowSets() {}

  /** Returns {@code images} without one row for each of {@code removed} that has the same key. */
  static List<Tuple> subtractRows(Table table, List<Tuple> images, List<Tuple> removed) {
    if (removed.isEmpty()) {
      return images;
    }
    ColumnList identity = table.hasKey() ? table.getKey() : table.getRecordedColumns();
    Map<Tuple, Integer> removalCounts = new HashMap<>();
    removed.forEach(image -> removalCounts.merge(identity.selectValues(image), 1, Integer::sum));
    List<Tuple> remaining = new ArrayList<>();
    for (Tuple image : images) {
      if (removalCounts.merge(identity.selectValues(image), -1, Integer::sum) < 0) {
        remaining.add(image);
      }
    }
    return remaining;
  }

  static Tuple getIdentity(Table table, Tuple image) {
    return table.hasKey()
        ? table.getKey().selectValues(image)
        : table.getStoredColumns().selectValues(image);
  }

  /**
   * Refuses an update whose foreign-key action may have changed child rows without their images.
   */
  static void checkCascadingColumns(Table table, Tuple before, Tuple after) throws SQLException {
    for (ForeignKey foreignKey : table.getChildKeys()) {
      if (foreignKey.updateAction() != ForeignKey.Action.RESTRICT) {
        ColumnList columns = table.createColumnList(foreignKey.parentColumns());
        if (!columns.selectValues(before).equals(columns.selectValues(after))) {
          throw SqlErrors.createRefusal(
              "an update of "
                  + table
                  + "."
                  + String.join(", ", columns.getNames())
                  + ", which cascades to a foreign key");
        }
      }
    }
  }

  /** Refuses a {@code construct} that assigns a key, or a column whose change would cascade. */
  static void checkKeysAreUnassigned(Table table, List<Assignment> assignments, String construct)
      throws SQLException {
    for (int columnIndex : new Assignments(table, assignments, true).getValues().keySet()) {
      String name = table.getColumn(columnIndex).name();
      if (table.getPolicy().immutableColumns().contains(name)) {
        throw SqlErrors.createRefusal(
            construct + " that assigns the key column " + table + "." + name);
      }
    }
    if (!table.hasKey()) {
      throw SqlErrors.createRefusal(construct + " with " + table + ", which has no primary key");
    }
  }

  /** Fails if rows pass on unique values in a cycle, which no order of updates can undo. */
  static void checkNoExchange(Table table, List<Tuple> images, Map<Tuple, Tuple> afterImages)
      throws SQLException {
    record Transfer(Set<LockKey> freedKeys, Set<LockKey> takenKeys) {}
    List<Transfer> transfers = new ArrayList<>();
    Set<LockKey> heldKeys = new HashSet<>();
    for (Tuple before : images) {
      LockSet oldLocks = new LockSet();
      LockSet newLocks = new LockSet();
      table.getLockKeyFormat().addLocks(null, before, oldLocks);
      table
          .getLockKeyFormat()
          .addLocks(null, afterImages.get(table.getKey().selectValues(before)), newLocks);
      Set<LockKey> freedKeys = oldLocks.subtractLocks(newLocks).getWriteKeys();
      transfers.add(new Transfer(freedKeys, newLocks.subtractLocks(oldLocks).getWriteKeys()));
      heldKeys.addAll(freedKeys);
    }
    while (!transfers.isEmpty()) {
      List<Transfer> blocked = new ArrayList<>();
      for (Transfer transfer : transfers) {
        if (transfer.takenKeys().stream().anyMatch(heldKeys::contains)) {
          blocked.add(transfer);
        } else {
          heldKeys.removeAll(transfer.freedKeys());
        }
      }
      if (blocked.size() == transfers.size()) {
        throw SqlErrors.createRefusal(
            "an upsert that exchanges unique values between rows of " + table);
      }
      Collections.reverse(blocked); // A chain in either direction then takes at most two passes.
      transfers = blocked;
    }
  }
}
