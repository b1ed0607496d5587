package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.phasetwo.PhaseTwoDispatcher;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayDeque;

/**
 * Spaces the transactions that are new to a resource at the rate that its phase two allows. A
 * request waits for its start time, so a fixed number of threads only slows down. It is refused if
 * that time is too far ahead. Nothing here is logged, and safety depends on none of it.
 */
public final class BacklogAdmission {
  private static final int MAX_QUEUE_LENGTH = 128;
  private static final long MAX_DELAY_MS = 1_000;

  /** Start times that were unused for this long are lost. */
  private static final long MAX_BURST_MS = 50;

  /** A larger request is served at once, so the queue holds at most 4 MiB. */
  private static final int MAX_DEFERRED_REQUEST_BYTES = 32 << 10;

  private record DeferredAcquire(
      ClientSession session, AcquireRequest message, long arrivalMs, double startMs) {}

  private final LeaderContext context;
  private final Resource resource;
  private final PhaseTwoDispatcher dispatcher;
  private final ArrayDeque<DeferredAcquire> deferredAcquires = new ArrayDeque<>();
  private double nextStartMs;

  BacklogAdmission(LeaderContext context, Resource resource, PhaseTwoDispatcher dispatcher) {
    this.context = context;
    this.resource = resource;
    this.dispatcher = dispatcher;
  }

  /** Returns true if the caller must serve {@code acquire} now, and otherwise defers or refuses. */
  boolean tryAdmit(ClientSession session, AcquireRequest acquire) {
    double ratePerMs = dispatcher.getAdmissionRatePerMs();
    if (Double.isInfinite(ratePerMs) || resource.find(acquire.getTransactionId()) != null) {
      return true;
    }
    double startMs = Math.max(nextStartMs, (double) (context.nowMs - MAX_BURST_MS));
    double delayMs = startMs - context.nowMs;
    if (delayMs > 0) {
      dispatcher.recordLimitedBranch();
    }
    // A request keeps half of its wait for its keys. One without a wait may hold database locks,
    // so it takes its start time from later requests.
    boolean canWait =
        delayMs <= Integer.toUnsignedLong(acquire.getWaitMs()) / 2.0
            && acquire.getSerializedSize() <= MAX_DEFERRED_REQUEST_BYTES;
    double queueLength = canWait ? deferredAcquires.size() : delayMs * ratePerMs;
    if (delayMs > MAX_DELAY_MS || queueLength >= MAX_QUEUE_LENGTH) {
      context.counters.increment(Counter.BACKLOG_REFUSALS);
      new Request(session, acquire.getRequestId())
          .refuse(
              Status.BACKLOG_FULL,
              "%s takes %d new transactions per second until it has applied its %d pending phase-two commands"
                  .formatted(
                      resource.getName(),
                      Math.round(1_000 * ratePerMs),
                      resource.getBacklogCount()));
      return false;
    }
    nextStartMs = startMs + 1 / ratePerMs;
    if (delayMs <= 0 || !canWait) {
      return true;
    }
    deferredAcquires.add(new DeferredAcquire(session, acquire, context.nowMs, startMs));
    session.reportWait(acquire.getRequestId());
    return false;
  }

  /** Passes the requests whose start time has come to {@code locks}, or all if no limit remains. */
  public void flush(LockService locks) {
    boolean isUnlimited = Double.isInfinite(dispatcher.getAdmissionRatePerMs());
    if (isUnlimited) {
      nextStartMs = 0;
    }
    while (deferredAcquires.peek() instanceof DeferredAcquire deferred
        && (isUnlimited || deferred.startMs <= context.nowMs)) {
      deferredAcquires.remove();
      long remainingMs =
          deferred.arrivalMs + Integer.toUnsignedLong(deferred.message.getWaitMs()) - context.nowMs;
      locks.handleAdmittedAcquire(
          deferred.session,
          deferred.message.toBuilder().setWaitMs((int) Math.max(1, remainingMs)).build());
    }
  }
}
