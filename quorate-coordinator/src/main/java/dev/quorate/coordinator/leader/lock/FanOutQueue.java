package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.format.Probe;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends probes to all blockers of the waiters that have many, in turn and at a bounded rate. */
final class FanOutQueue {
  /** Most waits end sooner by themselves. */
  private static final long MIN_WAIT_MS = 50;

  private static final long SLICE_INTERVAL_MS = 10;
  private static final int PROBES_PER_SLICE = 50;
  private static final int MAX_BLOCKER_COUNT = 50_000;

  /** Forwarded probes can fill half, so that they do not displace the waiters' own. */
  private static final int MAX_PROBE_COUNT = 1_024;

  interface Sender {
    void sendProbe(PendingAcquire waiter, Probe.Builder probe, long blockerId);
  }

  private record Key(PendingAcquire waiter, long originId) {}

  private final Sender sender;
  private final LinkedHashMap<Key, Probe.Builder> probes = new LinkedHashMap<>();

  /** Those of the first probe, once it has started. */
  private @Nullable LongIterator remainingBlockers;

  private long nextSliceMs;

  FanOutQueue(Sender sender) {
    this.sender = sender;
  }

  void addProbe(PendingAcquire waiter, Probe.Builder probe, long nowMs) {
    int maxCount = probe.getPathCount() == 0 ? MAX_PROBE_COUNT : MAX_PROBE_COUNT / 2;
    if (nowMs - waiter.arrivalMs >= MIN_WAIT_MS && probes.size() < maxCount) {
      probes.putIfAbsent(new Key(waiter, probe.getOriginTransactionId()), probe);
    }
  }

  void flush(long nowMs) {
    for (int count = 0; nowMs >= nextSliceMs && !probes.isEmpty(); count++) {
      Map.Entry<Key, Probe.Builder> first = probes.firstEntry();
      PendingAcquire waiter = first.getKey().waiter();
      if (count == PROBES_PER_SLICE) {
        nextSliceMs = nowMs + SLICE_INTERVAL_MS;
      } else if (!waiter.isWaiting()
          || (remainingBlockers != null && !remainingBlockers.hasNext())) {
        probes.remove(first.getKey());
        remainingBlockers = null;
      } else if (remainingBlockers == null) {
        remainingBlockers = waiter.findBlockers(MAX_BLOCKER_COUNT).iterator();
        nextSliceMs = nowMs + waiter.computeScanIntervalMs();
      } else {
        sender.sendProbe(waiter, first.getValue(), remainingBlockers.nextLong());
      }
    }
  }
}
