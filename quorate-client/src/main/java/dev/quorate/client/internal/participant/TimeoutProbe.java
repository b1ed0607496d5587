package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a wait for a {@link CompletableFuture}, or for a stage of it, has ended without the
 * result. Afterwards the result counts as delivered only if it wakes the thread that has created
 * the probe. Thread-safe. See journal/decisions/spring/lost-results.md.
 *
 * <p>A wait that ends early removes the dead dependents at the top of its future's stack, so the
 * probe adds some as markers. That is exact for a future without stages. For one with stages,
 * {@link WaitSampler} looks for any wait of the caller that expires.
 */
public final class TimeoutProbe {
  /** As many later dependents would hide the removal. */
  private static final int MARKER_COUNT = 8;

  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final WaitSampler.Caller caller = WaitSampler.getCaller();
  private final TransactionContext context;
  private final CompletableFuture<?> future;
  private final int initialDependentCount;

  /** The caller's first sampled wait that has expired and is relevant, or else its latest one. */
  private volatile @Nullable SampledWait sampledWait;

  private volatile @Nullable SampledWait latestWait;

  /** The caller's number of ended completions when the markers were last seen. */
  private int endedCompletionCount;

  private volatile boolean hasLostMarkers;

  /** The number of dependents just before the completion, which removes them all, or -1. */
  private volatile int finalDependentCount = -1;

  private volatile Delivery delivery = Delivery.ASSUMED;

  private enum Delivery {
    ASSUMED,
    /** The caller was waiting, but was not woken, as in an {@code allOf} with a slower task. */
    INDIRECT,
    MISSED
  }

  private TimeoutProbe(TransactionContext context, CompletableFuture<?> future) {
    this.context = context;
    this.future = future;
    addMarkers();
    initialDependentCount = future.getNumberOfDependents();
  }

  /** The calling thread is the consumer of {@code future}, and has not waited for it yet. */
  public static TimeoutProbe startProbe(TransactionContext context, CompletableFuture<?> future) {
    TimeoutProbe probe = new TimeoutProbe(context, future);
    WaitSampler.addProbe(probe::sampleCaller);
    return probe;
  }

  /** Runs {@code completion}, which completes the future. */
  public void completeFuture(Runnable completion) {
    completeFuture(completion, () -> false, /* mayBlock= */ false);
  }

  /**
   * After a timeout, it first gives a caller that polls up to one second to wait again, as long as
   * {@code isResultNeeded} is true, or the result of an earlier task depends on this one's.
   */
  void completeFuture(Runnable completion, BooleanSupplier isResultNeeded) {
    completeFuture(completion, isResultNeeded, /* mayBlock= */ true);
  }

  private void completeFuture(
      Runnable completion, BooleanSupplier isResultNeeded, boolean mayBlock) {
    if (!hasTimedOut()) {
      runCompletion(completion);
      return;
    }
    long startNanos = System.nanoTime();
    SampledWait expired = findExpiredWait();
    SampledWait wait = findWait();
    while (wait == null
        && !future.isDone()
        && mayBlock
        && (isResultNeeded.getAsBoolean() || (expired != null && expired.isDeliveryNeeded))
        && !Thread.currentThread().isInterrupted()
        && System.nanoTime() - startNanos < MAX_HOLD_NANOS) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      wait = findWait();
    }
    // Each verdict precedes the completion, after which the caller can commit.
    if (wait == null) {
      delivery = Delivery.MISSED;
      runCompletion(completion);
      return;
    }
    addDeliveries(expired, 1);
    int workCount = PendingWork.countBegunWork(context);
    runCompletion(completion);
    if (!wait.isReleased()) {
      addDeliveries(expired, -1);
      // A stage that has begun more work passes the result on later, where no probe sees it.
      if (PendingWork.countBegunWork(context) == workCount) {
        delivery = Delivery.INDIRECT;
        if (expired != null && isResultNeeded.getAsBoolean()) {
          expired.isDeliveryNeeded = true;
        }
      }
    }
  }

  /** It is final once all tasks and calls of the transaction have ended. */
  boolean isResultLost() {
    if (delivery != Delivery.INDIRECT) {
      return delivery == Delivery.MISSED;
    }
    SampledWait expired = findExpiredWait();
    return expired == null || expired.deliveryCount.get() == 0;
  }

  private void runCompletion(Runnable completion) {
    int dependentCount = future.getNumberOfDependents();
    if (!future.isDone()) {
      finalDependentCount = dependentCount;
    }
    caller.begunCompletionCount.incrementAndGet();
    try {
      completion.run();
    } finally {
      caller.endedCompletionCount.incrementAndGet();
    }
  }

  private boolean sampleCaller() {
    if (future.isDone() || context.getRemainingTime().isZero()) {
      return false;
    }
    checkMarkers();
    // In this order, so that the previous wait has ended before a new one replaces it.
    SampledWait wait =
        future.getNumberOfDependents() > initialDependentCount ? caller.findWait() : null;
    if (wait == null) {
      return true;
    }
    // Counted again, because the first count may precede the wait.
    int countInWait = future.getNumberOfDependents();
    if (wait.isParked()) {
      wait.removalChecks.putIfAbsent(this, () -> hasFewerDependents(countInWait));
    }
    latestWait = wait;
    if (findExpiredWait() == null) {
      sampledWait = wait;
    }
    return true;
  }

  private boolean hasTimedOut() {
    checkMarkers();
    return (hasLostMarkers || findExpiredWait() != null) && !future.isDone();
  }

  private void addMarkers() {
    endedCompletionCount = caller.endedCompletionCount.get();
    CompletableFuture<?>[] sources = new CompletableFuture<?>[MARKER_COUNT];
    Arrays.fill(sources, future);
    CompletableFuture.anyOf(sources).complete(true);
  }

  /** The winner of an {@code anyOf} removes the markers too. Another task is no timeout. */
  private synchronized void checkMarkers() {
    if (initialDependentCount < MARKER_COUNT) {
      return;
    }
    int endedCount = caller.endedCompletionCount.get();
    // In this order, because a completion removes the markers too.
    if (future.getNumberOfDependents() >= MARKER_COUNT || future.isDone()) {
      endedCompletionCount = endedCount;
      return;
    }
    SampledWait wait = latestWait;
    boolean hasExpired = wait != null && wait.hasExpired();
    if (wait != null && hasExpired) {
      wait.awaitedProbes.add(this);
    }
    if (hasExpired || caller.begunCompletionCount.get() == endedCompletionCount) {
      hasLostMarkers = true;
    }
    addMarkers();
  }

  /**
   * A wait that expires removes its dependent from the awaited future. So it concerns only that
   * future, if any probe has seen a removal.
   */
  private @Nullable SampledWait findExpiredWait() {
    SampledWait wait = sampledWait;
    if (wait == null || !wait.hasExpired()) {
      return null;
    }
    if (wait.awaitedProbes.isEmpty()) {
      wait.recordRemovals();
    }
    return wait.awaitedProbes.isEmpty() || wait.awaitedProbes.contains(this) ? wait : null;
  }

  private boolean hasFewerDependents(int earlierCount) {
    int count = future.getNumberOfDependents();
    int lastCount = future.isDone() ? finalDependentCount : count;
    return lastCount >= 0 && lastCount < earlierCount;
  }

  private static void addDeliveries(@Nullable SampledWait expired, int count) {
    if (expired != null) {
      expired.deliveryCount.addAndGet(count);
    }
  }

  /** Returns the caller's current wait, if it may be one for the future or for a stage of it. */
  private @Nullable SampledWait findWait() {
    int dependentCount = future.getNumberOfDependents();
    boolean hasConsumer = dependentCount > 0 && dependentCount != MARKER_COUNT;
    SampledWait wait = hasConsumer ? SampledWait.findWait(caller.thread) : null;
    return wait != null && !caller.isInOwnWait && wait.isParked() ? wait : null;
  }
}
