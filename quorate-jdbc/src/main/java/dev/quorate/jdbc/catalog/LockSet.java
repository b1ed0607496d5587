package dev.quorate.jdbc.catalog;

import dev.quorate.protocol.LockKey;
import java.util.LinkedHashSet;
import java.util.Set;

/** Write locks and reservations. A write lock covers a reservation of the same key. */
public final class LockSet {
  private final Set<LockKey> writeKeys = new LinkedHashSet<>();
  private final Set<LockKey> reservationKeys = new LinkedHashSet<>();

  public void addWriteKey(LockKey key) {
    writeKeys.add(key);
    reservationKeys.remove(key);
  }

  public void addReservationKey(LockKey key) {
    if (!writeKeys.contains(key)) {
      reservationKeys.add(key);
    }
  }

  public void addAll(LockSet other) {
    other.writeKeys.forEach(this::addWriteKey);
    other.reservationKeys.forEach(this::addReservationKey);
  }

  public Set<LockKey> getWriteKeys() {
    return writeKeys;
  }

  public Set<LockKey> getReservationKeys() {
    return reservationKeys;
  }

  public boolean isEmpty() {
    return writeKeys.isEmpty() && reservationKeys.isEmpty();
  }

  /** Returns the locks of this set that {@code held} does not cover. */
  public LockSet subtractLocks(LockSet held) {
    LockSet missing = new LockSet();
    for (LockKey key : writeKeys) {
      if (!held.writeKeys.contains(key)) {
        missing.writeKeys.add(key);
      }
    }
    for (LockKey key : reservationKeys) {
      if (!held.writeKeys.contains(key) && !held.reservationKeys.contains(key)) {
        missing.reservationKeys.add(key);
      }
    }
    return missing;
  }
}
