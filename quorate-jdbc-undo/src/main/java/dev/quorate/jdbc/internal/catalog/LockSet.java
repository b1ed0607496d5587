package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import java.util.Set;

/**
 * Write locks, reservations with their amounts, and marks. A write lock covers a reservation of the
 * same key.
 */
public final class LockSet {
  private final CompactSet<LockKey> writeKeys = new CompactSet<>();
  private final CompactSet<LockKey> reservationKeys = new CompactSet<>();
  private final CompactSet<Mark> marks = new CompactSet<>();
  private Set<EscrowEntry> escrowEntries = Set.of();
  private String additionColumn = "";

  public void addWriteKey(LockKey key) {
    writeKeys.add(key);
    reservationKeys.remove(key);
  }

  public void addReservationKey(LockKey key) {
    if (!writeKeys.contains(key)) {
      reservationKeys.add(key);
    }
  }

  public void addMark(Mark mark) {
    marks.add(mark);
  }

  public void addEscrowEntry(EscrowEntry entry) {
    if (escrowEntries.isEmpty()) {
      escrowEntries = new CompactSet<>();
    }
    escrowEntries.add(entry);
  }

  public Set<EscrowEntry> getEscrowEntries() {
    return escrowEntries;
  }

  /** Returns {@link dev.quorate.client.LockRequest#additionColumn}. */
  public String getAdditionColumn() {
    return additionColumn;
  }

  public void setAdditionColumn(String column) {
    additionColumn = column;
  }

  public void addAll(LockSet other) {
    marks.addAll(other.marks);
    addKeys(other);
  }

  /** Like {@link #addAll}, without the marks. */
  public void addKeys(LockSet other) {
    if (writeKeys.addAll(other.writeKeys) && !reservationKeys.isEmpty()) {
      other.writeKeys.forEach(reservationKeys::remove);
    }
    if (!other.reservationKeys.isEmpty()) {
      other.reservationKeys.forEach(this::addReservationKey);
    }
    if (!other.escrowEntries.isEmpty()) {
      other.escrowEntries.forEach(this::addEscrowEntry);
    }
    additionColumn = other.additionColumn.isEmpty() ? additionColumn : other.additionColumn;
  }

  public Set<LockKey> getWriteKeys() {
    return writeKeys;
  }

  public Set<LockKey> getReservationKeys() {
    return reservationKeys;
  }

  public Set<Mark> getMarks() {
    return marks;
  }

  /** Returns whether there is no write lock, reservation or amount, whatever the marks. */
  public boolean isEmpty() {
    return writeKeys.isEmpty() && reservationKeys.isEmpty() && escrowEntries.isEmpty();
  }

  /** Returns whether a read with {@code key} depends on the holder of this set. */
  public boolean matchesRead(ReadKey key) {
    if (key instanceof ReadKey.WriteLock lock) {
      return writeKeys.contains(lock.key());
    }
    long pattern = ((ReadKey.MarkPattern) key).pattern();
    if (pattern != MarkHashes.EVERY_TABLE && !MarkHashes.isTable(pattern)) {
      return marks.contains(new Mark(pattern));
    }
    return marks.stream()
        .mapToLong(Mark::hash)
        .filter(MarkHashes::isTable)
        .anyMatch(
            mark ->
                pattern == MarkHashes.EVERY_TABLE
                    || (MarkHashes.getTableId(pattern) == MarkHashes.getTableId(mark)
                        && pattern != mark));
  }

  public LockSet withoutMarks() {
    LockSet locks = new LockSet();
    locks.writeKeys.addAll(writeKeys);
    locks.reservationKeys.addAll(reservationKeys);
    escrowEntries.forEach(locks::addEscrowEntry);
    locks.additionColumn = additionColumn;
    return locks;
  }

  /** Returns the locks of this set that {@code held} does not cover. */
  public LockSet subtractLocks(LockSet held) {
    LockSet missing = new LockSet();
    missing.writeKeys.addDifference(writeKeys, held.writeKeys);
    missing.marks.addDifference(marks, held.marks);
    for (LockKey key : reservationKeys) {
      if (!held.writeKeys.contains(key) && !held.reservationKeys.contains(key)) {
        missing.reservationKeys.add(key);
      }
    }
    for (EscrowEntry entry : escrowEntries) {
      if (!entry.hasMargin()) {
        missing.addEscrowEntry(entry);
      }
    }
    missing.additionColumn = missing.writeKeys.isEmpty() ? "" : additionColumn;
    return missing;
  }
}
