package dev.quorate.client.internal.participant;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool.ManagedBlocker;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a wait for a {@link CompletableFuture} of the application has ended without the
 * result. Such a wait removes the future's dead dependents, so the probe adds some and counts them.
 * Afterwards the result counts as delivered only if it wakes the thread that has created the probe.
 * See journal/decisions/spring/lost-results.md.
 */
public final class TimeoutProbe {
  /** As many dependents of the application would hide a timeout. */
  private static final int MARKER_COUNT = 16;

  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final Thread caller = Thread.currentThread();
  private final CompletableFuture<?> future;

  /** It is false if the JDK has removed the markers at once. */
  private final boolean hasMarkers;

  /** The calling thread is the consumer of {@code future}, and has not waited for it yet. */
  public TimeoutProbe(CompletableFuture<?> future) {
    this.future = future;
    CompletableFuture<?>[] sources = new CompletableFuture<?>[MARKER_COUNT];
    Arrays.fill(sources, future);
    CompletableFuture.anyOf(sources).complete(true);
    hasMarkers = future.getNumberOfDependents() >= MARKER_COUNT;
  }

  /**
   * After a timeout, gives a caller that polls up to one second to wait again. It returns at once
   * otherwise, and as soon as {@code isResultNeeded} is false.
   */
  void waitForCaller(BooleanSupplier isResultNeeded) {
    long startNanos = System.nanoTime();
    while (hasTimedOut()
        && findWait() == null
        && isResultNeeded.getAsBoolean()
        && !Thread.currentThread().isInterrupted()
        && System.nanoTime() - startNanos < MAX_HOLD_NANOS) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /**
   * Runs {@code completion}, which completes the future, and {@code lossListener} if the caller has
   * gone on without the result.
   */
  public void completeFuture(Runnable completion, Runnable lossListener) {
    if (!hasTimedOut()) {
      completion.run();
      return;
    }
    ManagedBlocker wait = findWait();
    if (wait == null) {
      lossListener.run(); // It precedes a return of the caller that finds the future complete.
    }
    completion.run();
    if (wait != null && !hasEnded(wait)) {
      lossListener.run();
    }
  }

  private boolean hasTimedOut() {
    // In this order, because a completion removes the markers too.
    return hasMarkers && future.getNumberOfDependents() < MARKER_COUNT && !future.isDone();
  }

  /** Returns the caller's current wait, if it may be one for the future or for a stage of it. */
  private @Nullable ManagedBlocker findWait() {
    return LockSupport.getBlocker(caller) instanceof ManagedBlocker wait
            && wait.getClass().getNestHost() == CompletableFuture.class
            && future.getNumberOfDependents() > 0
        ? wait
        : null;
  }

  /** {@code isReleasable} would take the calling thread's interrupt for that of the waiter. */
  private static boolean hasEnded(ManagedBlocker wait) {
    boolean wasInterrupted = Thread.interrupted();
    boolean hasEnded = wait.isReleasable();
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
    return hasEnded;
  }
}
