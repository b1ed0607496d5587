package dev.quorate.jdbc.internal.reads;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys that match the transactions whose writes some reads may have seen. */
public final class ReadKeys {
  /** Beyond it, one key for every writer bounds the size of a request. */
  private static final int MAX_KEY_COUNT = 20_000;

  private final Set<ReadKey> keys = new CompactSet<>();
  private final Map<TableName, Set<ReadKey>> debitKeys = new HashMap<>();
  private @Nullable String remedy;

  public Set<ReadKey> getKeys() {
    return keys;
  }

  /** Returns the rows that the reads name by primary key. */
  public List<LockKey> listRows() {
    List<LockKey> rows = new ArrayList<>(keys.size());
    for (ReadKey key : keys) {
      if (key instanceof ReadKey.WriteLock lock) {
        rows.add(lock.key());
      }
    }
    return rows;
  }

  /** Returns whether the reads may have returned rows other than {@link #listRows}. */
  public boolean mayReadUnnamedRows() {
    for (ReadKey key : keys) {
      if (key instanceof ReadKey.MarkPattern mark
          && (mark.equals(ReadKey.EVERY_WRITER) || MarkHashes.isTable(mark.pattern()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns, by table, the keys that match debits under a reservation. */
  public Map<TableName, Set<ReadKey>> getDebitKeys() {
    return debitKeys;
  }

  /** Returns null, or why the keys match writers of other rows, and what the user can do. */
  public @Nullable String getRemedy() {
    return remedy;
  }

  public boolean isEmpty() {
    return keys.isEmpty() && debitKeys.isEmpty();
  }

  /** Returns whether the reads may have seen a write or a debit of the holder of {@code locks}. */
  public boolean matchesWriter(LockSet locks) {
    return keys.stream().anyMatch(locks::matchesRead)
        || debitKeys.values().stream().flatMap(Set::stream).anyMatch(locks::matchesRead);
  }

  /** Returns the keys of the same debits, and of the writers of {@code rows} only. */
  public ReadKeys limitToRows(Collection<LockKey> rows) {
    ReadKeys limited = new ReadKeys();
    rows.forEach(row -> limited.addKey(ReadKey.ofLock(row)));
    limited.debitKeys.putAll(debitKeys);
    return limited;
  }

  public void addAll(ReadKeys other) {
    other.keys.forEach(this::addKey);
    other.debitKeys.forEach(
        (table, tableKeys) -> tableKeys.forEach(key -> addDebitKey(table, key)));
    if (remedy == null) {
      remedy = other.remedy;
    }
  }

  void addKey(ReadKey key) {
    keys.add(keys.size() < MAX_KEY_COUNT ? key : ReadKey.EVERY_WRITER);
  }

  void addDebitKey(TableName table, ReadKey key) {
    debitKeys.computeIfAbsent(table, absent -> new CompactSet<>()).add(key);
  }

  /** A replica may lack the undo of a reservation from a time with other reservable columns. */
  void addFormerDebits(Table table) {
    if (table.getPolicy().agreement().isReplica()) {
      table.getMarkFormat().getUndeclaredReservationKeys().forEach(this::addKey);
    }
  }

  void addTable(Table table) {
    addFormerDebits(table);
    addKey(table.getMarkFormat().getTableKey());
    if (!table.getPolicy().debitedColumns().isEmpty()) {
      table.getMarkFormat().getDebitKeys().forEach(key -> addDebitKey(table.getName(), key));
    }
    if (remedy == null) {
      remedy =
          "it depends on every undecided writer of "
              + table
              + "; compare a key, a foreign key or the leading columns of an index of that table"
              + " with = or IN and values of the column's type, outside views and functions";
    }
  }

  /** {@code cause} names what has unknown reads. */
  void addEveryWriter(String cause) {
    keys.add(ReadKey.EVERY_WRITER);
    remedy =
        "it depends on every undecided writer of the database, because the tables that "
            + cause
            + " uses are unknown; avoid dynamic SQL, and let the account see the definition";
  }
}
