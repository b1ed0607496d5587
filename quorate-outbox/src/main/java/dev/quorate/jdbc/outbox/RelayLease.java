package dev.quorate.jdbc.outbox;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.sql.SQLException;
import java.util.UUID;

/**
 * Selects the instance that delivers a destination's events. It only avoids duplicates: no
 * guarantee depends on it. Any thread may call {@link #isHeld}, and the relay's thread the others.
 */
final class RelayLease {
  private static final long DURATION_MS = 5_000;
  private static final long RENEWAL_INTERVAL_MS = 1_000;

  private final OutboxTables tables;
  private final long destinationHash;
  private final long ownerId = UUID.randomUUID().getLeastSignificantBits();
  private volatile boolean isAcquired;
  private volatile long renewalNanos;

  RelayLease(OutboxTables tables, long destinationHash) {
    this.tables = tables;
    this.destinationHash = destinationHash;
  }

  boolean isHeld() {
    return isAcquired && getAgeMs() < DURATION_MS;
  }

  boolean hasOtherOwner() throws SQLException {
    return !isHeld() && tables.hasOtherLeaseOwner(destinationHash, ownerId);
  }

  /** Takes the lease, or renews it if that is due. */
  boolean tryAcquireLease() throws SQLException {
    if (!isAcquired || getAgeMs() >= RENEWAL_INTERVAL_MS) {
      isAcquired = tables.tryAcquireLease(destinationHash, ownerId, DURATION_MS);
      renewalNanos = System.nanoTime();
    }
    return isAcquired;
  }

  void releaseLease() throws SQLException {
    if (isAcquired) {
      isAcquired = false;
      tables.releaseLease(destinationHash, ownerId);
    }
  }

  private long getAgeMs() {
    return NANOSECONDS.toMillis(System.nanoTime() - renewalNanos);
  }
}
