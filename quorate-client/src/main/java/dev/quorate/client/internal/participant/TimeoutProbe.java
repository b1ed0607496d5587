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

  /** The caller's first sampled wait that has expired, or else its latest one. */
  private volatile @Nullable SampledWait sampledWait;

  private volatile boolean hasExpiredWait;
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
    CompletableFuture<?>[] sources = new CompletableFuture<?>[MARKER_COUNT];
    Arrays.fill(sources, future);
    CompletableFuture.anyOf(sources).complete(true);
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
    completeFuture(completion, () -> false);
  }

  /**
   * After a timeout, it first gives a caller that polls up to one second to wait again, as long as
   * {@code isResultNeeded} is true.
   */
  void completeFuture(Runnable completion, BooleanSupplier isResultNeeded) {
    if (!hasTimedOut()) {
      completion.run();
      return;
    }
    long startNanos = System.nanoTime();
    SampledWait wait = findWait();
    while (wait == null
        && !future.isDone()
        && isResultNeeded.getAsBoolean()
        && !Thread.currentThread().isInterrupted()
        && System.nanoTime() - startNanos < MAX_HOLD_NANOS) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      wait = findWait();
    }
    // Each verdict precedes the completion, after which the caller can commit.
    if (wait == null) {
      delivery = Delivery.MISSED;
      completion.run();
      return;
    }
    addDeliveries(1);
    completion.run();
    if (!wait.isReleased()) {
      addDeliveries(-1);
      delivery = Delivery.INDIRECT;
    }
  }

  /** It is final once all tasks and calls of the transaction have ended. */
  boolean isResultLost() {
    SampledWait expired = hasExpiredWait ? sampledWait : null;
    return delivery == Delivery.MISSED
        || (delivery == Delivery.INDIRECT && (expired == null || expired.deliveryCount.get() == 0));
  }

  private boolean sampleCaller() {
    if (future.isDone() || context.getRemainingTime().isZero()) {
      return false;
    }
    // In this order, so that the previous wait has ended before a new one replaces it.
    SampledWait wait =
        future.getNumberOfDependents() > initialDependentCount ? caller.findWait() : null;
    if (checkExpiry()) {
      return false;
    } else if (wait != null) {
      sampledWait = wait;
    }
    return true;
  }

  private boolean hasTimedOut() {
    // In this order, because a completion removes the markers too.
    return (checkExpiry() || hasLostMarkers()) && !future.isDone();
  }

  private boolean hasLostMarkers() {
    return initialDependentCount >= MARKER_COUNT && future.getNumberOfDependents() < MARKER_COUNT;
  }

  private boolean checkExpiry() {
    SampledWait wait = sampledWait;
    if (!hasExpiredWait && wait != null && wait.hasExpired()) {
      hasExpiredWait = true;
    }
    return hasExpiredWait;
  }

  private void addDeliveries(int count) {
    SampledWait wait = sampledWait;
    if (hasExpiredWait && wait != null) {
      wait.deliveryCount.addAndGet(count);
    }
  }

  /** Returns the caller's current wait, if it may be one for the future or for a stage of it. */
  private @Nullable SampledWait findWait() {
    return future.getNumberOfDependents() > 0 ? SampledWait.findWait(caller.thread) : null;
  }
}
