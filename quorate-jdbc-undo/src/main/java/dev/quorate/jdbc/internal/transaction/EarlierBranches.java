package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.Mark;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.HazardousChanges;
import dev.quorate.jdbc.internal.undo.MigrationKeys;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.protocol.LockKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the branches of one context hold that have committed a write to one database. Thread-safe.
 */
final class EarlierBranches {
  private final Map<LockKey, Long> grantNanosByKey = new HashMap<>(2);
  private final Set<Mark> marks = new CompactSet<>();
  private final Set<TableName> tables = new CompactSet<>();
  private final Set<TableName> keyChangeTables = new CompactSet<>();
  private OptionalLong firstBranchId = OptionalLong.empty();
  private int branchCount;

  synchronized boolean hasSeveralBranches() {
    return branchCount > 1;
  }

  synchronized void addBranch(long branchId, Map<LockKey, Long> grantTimes, Set<Mark> branchMarks) {
    branchCount++;
    firstBranchId = OptionalLong.of(firstBranchId.orElse(branchId));
    grantTimes.forEach(grantNanosByKey::putIfAbsent);
    marks.addAll(branchMarks);
  }

  /** Returns null unless one of them holds the write lock {@code key}. */
  synchronized @Nullable Long findGrantNanos(LockKey key) {
    return grantNanosByKey.get(key);
  }

  /**
   * Returns the id of the first branch if {@code locks} are write locks and marks that they hold.
   */
  synchronized OptionalLong findCoveringBranch(LockSet locks) {
    boolean isCovered =
        locks.getReservationKeys().isEmpty()
            && locks.getEscrowEntries().isEmpty()
            && grantNanosByKey.keySet().containsAll(locks.getWriteKeys())
            && marks.containsAll(locks.getMarks());
    return isCovered ? firstBranchId : OptionalLong.empty();
  }

  synchronized void addRecord(UndoRecord record) {
    for (List<Change> statement : record.statements()) {
      for (Change change : statement) {
        tables.add(change.layout().table());
        if (HazardousChanges.insertsOrDeletesRow(change)) {
          keyChangeTables.add(change.layout().table());
        }
      }
    }
  }

  /** Returns the tables that their records name, and whose seed may not wait for those records. */
  synchronized Set<TableName> listUpdatedTables() {
    if (tables.size() == keyChangeTables.size()) {
      return Set.of();
    }
    Set<TableName> updatedTables = new CompactSet<>(tables);
    updatedTables.removeAll(keyChangeTables);
    return updatedTables;
  }

  synchronized boolean hasTable(TableName table) {
    return tables.contains(table);
  }

  /** Omits the keys of a migration that must wait for these branches' transaction anyway. */
  synchronized MigrationKeys createMigrationKeys(Dialect dialect, Set<TableName> recordedTables) {
    Set<TableName> newTables = new CompactSet<>(recordedTables);
    newTables.removeAll(tables);
    return new MigrationKeys(dialect, newTables, tables.isEmpty() && !recordedTables.isEmpty());
  }
}
