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

  private record QueueKey(long resourceId, boolean isLockWait) {}

  private static final class ProbeQueue {
    final LinkedHashMap<Key, Probe.Builder> probes = new LinkedHashMap<>();

    /** Those of the first probe, once it has started. */
    @Nullable LongIterator remainingBlockers;
  }

  private final Sender sender;

  /** These get a slice each in turn, so that no resource's reads or locks delay the others. */
  private final LinkedHashMap<QueueKey, ProbeQueue> queues = new LinkedHashMap<>();

  private long nextSliceMs;

  FanOutQueue(Sender sender) {
    this.sender = sender;
  }

  void addProbe(PendingAcquire waiter, Probe.Builder probe, long nowMs) {
    int maxCount = probe.getPathCount() == 0 ? MAX_PROBE_COUNT : MAX_PROBE_COUNT / 2;
    if (nowMs - waiter.arrivalMs >= MIN_WAIT_MS) {
      ProbeQueue queue =
          queues.computeIfAbsent(
              new QueueKey(waiter.resource.id, waiter.waiter != null), _ -> new ProbeQueue());
      if (queue.probes.size() < maxCount) {
        queue.probes.putIfAbsent(new Key(waiter, probe.getOriginTransactionId()), probe);
      }
    }
  }

  void flush(long nowMs) {
    if (nowMs >= nextSliceMs && !queues.isEmpty()) {
      Map.Entry<QueueKey, ProbeQueue> first = queues.pollFirstEntry();
      sendSlice(first.getValue(), nowMs);
      if (!first.getValue().probes.isEmpty()) {
        queues.put(first.getKey(), first.getValue());
      }
    }
  }

  private void sendSlice(ProbeQueue queue, long nowMs) {
    for (int count = 0; nowMs >= nextSliceMs && !queue.probes.isEmpty(); count++) {
      Map.Entry<Key, Probe.Builder> first = queue.probes.firstEntry();
      PendingAcquire waiter = first.getKey().waiter();
      if (count == PROBES_PER_SLICE) {
        nextSliceMs = nowMs + SLICE_INTERVAL_MS;
      } else if (!waiter.isWaiting()
          || (queue.remainingBlockers != null && !queue.remainingBlockers.hasNext())) {
        queue.probes.remove(first.getKey());
        queue.remainingBlockers = null;
      } else if (queue.remainingBlockers == null) {
        queue.remainingBlockers = waiter.findBlockers(MAX_BLOCKER_COUNT).iterator();
        nextSliceMs = nowMs + waiter.computeScanIntervalMs();
      } else {
        sender.sendProbe(waiter, first.getValue(), queue.remainingBlockers.nextLong());
      }
    }
  }
}
