package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.format.CancelWait;
import dev.quorate.coordinator.format.WaitStep;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.resource.Waiter;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Status;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Ends the waits that will not be granted: deadlocks by probing, and the rest by timeout. */
public final class WaitMonitor {
  /** Probes can be lost, and a lock can change holder, so they are repeated with backoff. */
  private static final long FIRST_PROBE_INTERVAL_MS = 20;

  private final LeaderContext context;
  private final AttachedResources resources;
  private final DeadlockDetector detector;
  private final PriorityQueue<Check> checks =
      new PriorityQueue<>(Comparator.comparingLong(Check::dueMs));

  private record Check(PendingAcquire pending, long dueMs, long intervalMs) {}

  public WaitMonitor(
      LeaderContext context, AttachedResources resources, DeadlockDetector detector) {
    this.context = context;
    this.resources = resources;
    this.detector = detector;
  }

  /** Watches a request that was just queued, or has started to wait for dependencies. */
  void watch(PendingAcquire pending) {
    pending.releaseOtherReplies();
    pending.recordWaitStart();
    if (pending.markWatched()) {
      context.counters.increment(Counter.LOCK_WAITS);
      scheduleCheck(pending, FIRST_PROBE_INTERVAL_MS);
    }
    startProbe(pending);
  }

  /**
   * Probes if {@code pending} both waits and is a member. Of the waiters in a cycle, the last to
   * reach that state finds all the others.
   */
  void startProbe(PendingAcquire pending) {
    if (pending.isWaitingMember()) {
      detector.startProbe(pending);
    }
  }

  public void handleVictim(WaitStep victim) {
    if (resources.find(victim.getResourceId()) instanceof AttachedResource resource) {
      for (PendingAcquire pending : resource.listWaits(victim.getTransactionId())) {
        if (pending.id == victim.getWaiterId()) {
          context.counters.increment(Counter.DEADLOCK_VICTIMS);
          cancel(pending, Status.DEADLOCK_VICTIM);
        }
      }
    }
  }

  public void flush() {
    while (!checks.isEmpty() && checks.element().dueMs() <= context.nowMs) {
      Check check = checks.remove();
      PendingAcquire pending = check.pending();
      if (!pending.isWaiting()) {
        pending.markUnwatched();
        continue;
      }
      if (context.nowMs >= pending.getDeadlineMs()) {
        context.counters.increment(Counter.LOCK_WAIT_TIMEOUTS);
        cancel(pending, Status.LOCK_WAIT_TIMEOUT);
      } else {
        startProbe(pending);
        scheduleCheck(pending, Math.min(2 * check.intervalMs(), Timeouts.FAILOVER_MS));
      }
    }
  }

  private void scheduleCheck(PendingAcquire pending, long intervalMs) {
    long dueMs = Math.min(context.nowMs + intervalMs, pending.getDeadlineMs());
    checks.add(new Check(pending, dueMs, intervalMs));
  }

  /** Replies before the entry commits. If a grant precedes it, the outcome frees the keys. */
  private void cancel(PendingAcquire pending, Status status) {
    String detail = pending.findCurrentBlocker().formatDetail() + pending.formatRemedy();
    if (pending.waiter instanceof Waiter waiter) {
      context
          .proposals
          .add()
          .addCancelledWaits(
              CancelWait.newBuilder().setResourceId(pending.resource.id).setWaiterId(waiter.id()));
    }
    pending.refuse(status, detail);
  }
}
