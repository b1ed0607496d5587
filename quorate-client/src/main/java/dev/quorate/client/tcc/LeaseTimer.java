package dev.quorate.client.tcc;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures leases by this process's monotonic clock, so that no two clocks are compared. Instances
 * add up their measurements in the record, so none has to run for a whole lease. Each measurement
 * covers one version of the record, so no two overlap. Thread-safe.
 */
final class LeaseTimer {
  /** A forgotten lease is only measured again. */
  private static final int MAX_LEASE_COUNT = 32_768;

  /** An instance stores its measurement after this time, and so loses less when it stops. */
  private static final long SAVE_INTERVAL_MS = 250;

  private record Lease(long transactionId, long branchId, long version) {}

  private final long leaseMs;
  private final Map<Lease, Long> firstReadNanos =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  LeaseTimer(Duration callbackLease) {
    leaseMs = callbackLease.toMillis();
  }

  /** Returns whether a callback of {@code record} may be running within its lease. */
  boolean isLeased(BranchRecord record) {
    return record.progress().leaseExpiryMs() != 0
        && record.progress().getMeasuredLeaseMs() + measureVersionAgeMs(record) < leaseMs;
  }

  /** Adds this instance's measurement to the leased {@code record}, unless it has changed. */
  void saveMeasurement(TccStore store, BranchRecord record, long term) {
    long ageMs = measureVersionAgeMs(record);
    if (ageMs >= SAVE_INTERVAL_MS) {
      BranchRecord next = record.withLease(-(record.progress().getMeasuredLeaseMs() + ageMs));
      if (store.replaceRecord(next, term)) {
        var unused = measureVersionAgeMs(next); // Starts the next measurement.
      }
    }
  }

  private synchronized long measureVersionAgeMs(BranchRecord record) {
    if (firstReadNanos.size() > MAX_LEASE_COUNT) {
      firstReadNanos.remove(firstReadNanos.keySet().iterator().next());
    }
    long nowNanos = System.nanoTime();
    Lease lease = new Lease(record.transactionId(), record.branchId(), record.version());
    return TimeUnit.NANOSECONDS.toMillis(
        nowNanos - firstReadNanos.computeIfAbsent(lease, absent -> nowNanos));
  }
}
