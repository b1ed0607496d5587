package dev.quorate.client.tcc;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Measures leases by this process's monotonic clock, from when it first read them, so that no two
 * clocks are compared. Thread-safe.
 */
final class LeaseTimer {
  /** A forgotten lease is only measured again. */
  private static final int MAX_LEASE_COUNT = 32_768;

  private record Lease(long transactionId, long branchId, long version) {}

  private final long leaseNanos;
  private final Map<Lease, Long> firstReadNanos =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  LeaseTimer(Duration callbackLease) {
    leaseNanos = callbackLease.toNanos();
  }

  /** Returns whether a callback of {@code record} may be running within its lease. */
  synchronized boolean isLeased(BranchRecord record) {
    if (record.progress().leaseExpiryMs() == 0) {
      return false;
    }
    if (firstReadNanos.size() > MAX_LEASE_COUNT) {
      firstReadNanos.remove(firstReadNanos.keySet().iterator().next());
    }
    long nowNanos = System.nanoTime();
    Lease lease = new Lease(record.transactionId(), record.branchId(), record.version());
    return nowNanos - firstReadNanos.computeIfAbsent(lease, absent -> nowNanos) < leaseNanos;
  }
}
