package dev.quorate.jdbc.internal.transaction;

/**
 * An instant before the database took the snapshot that a statement reads.
 *
 * @param position the resource's read position at that instant
 */
record Snapshot(long position, long timeNanos) {
  Snapshot selectEarlier(Snapshot other) {
    return timeNanos - other.timeNanos <= 0 ? this : other;
  }
}
