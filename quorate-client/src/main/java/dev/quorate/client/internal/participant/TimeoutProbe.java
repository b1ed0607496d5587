package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a wait for a {@link CompletableFuture}, or for a stage of it, has ended without the
 * result. Afterwards the result counts as delivered only if it wakes the thread that has created
 * the probe. Thread-safe. See journal/decisions/spring/lost-results.md.
 *
 * <p>A wait that ends early removes the dead dependents at the top of its future's stack, so the
 * probe adds some as markers. That is exact for a future without stages. For one with stages,
 * {@link WaitSampler} looks for any wait of the caller that expires. {@link FutureDependents} shows
 * which waits are for those stages, and whether a stage has a substitute value.
 */
public final class TimeoutProbe {
  /** As many later dependents would hide the removal. */
  private static final int MARKER_COUNT = 8;

  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final WaitSampler.Caller caller = WaitSampler.getCaller();
  private final ReentrantLock markerLock = new ReentrantLock();
  private final TransactionContext context;
  private final CompletableFuture<?> future;
  private final int initialDependentCount;

  /** The caller's first sampled wait that has expired and is relevant, or else its latest one. */
  private volatile @Nullable SampledWait sampledWait;

  private volatile @Nullable SampledWait latestWait;

  /** The caller's number of ended completions when the markers were last seen. */
  private int endedCompletionCount;

  private volatile boolean hasLostMarkers;

  private volatile boolean hasWrites;
  private volatile @Nullable PendingStages pendingStages;

  private volatile Delivery delivery = Delivery.ASSUMED;

  private enum Delivery {
    ASSUMED,
    /** The caller was waiting, but was not woken, as in an {@code allOf} with a slower task. */
    INDIRECT,
    MISSED
  }

  /** Accepts only a wait for the future or for a stage of it. One completion uses it. */
  private final class OwnWaitFilter {
    private @Nullable SampledWait inspectedWait;

    /** The snapshot that contains {@link #inspectedWait}, if any. */
    private @Nullable FutureDependents dependents;

    boolean acceptsWait(SampledWait wait) {
      if (!wait.isSameWait(inspectedWait)) {
        inspectedWait = wait;
        FutureDependents snapshot = readDependents();
        dependents =
            snapshot.isPartial() || wait.findAwaitedFuture(snapshot) != null ? snapshot : null;
      }
      return dependents != null;
    }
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

  /** Notes that the value of the future reports a write. */
  void recordWrite() {
    hasWrites = true;
  }

  private void completeFuture(
      Runnable completion, BooleanSupplier isResultNeeded, boolean mayBlock) {
    long deadlineNanos = System.nanoTime() + (mayBlock ? MAX_HOLD_NANOS : 0);
    waitForWaitersOfOtherResults(deadlineNanos);
    boolean hasConsumer = future.getNumberOfDependents() != initialDependentCount;
    FutureDependents dependents =
        hasWrites && hasConsumer && !future.isDone() ? readDependents() : null;
    // The checks come last, because a timeout between them and the completion is missed.
    PendingStages stages =
        dependents == null ? null : PendingStages.createStages(context, caller, future, dependents);
    boolean hasSubstitute = dependents != null && dependents.hasSubstitute();
    if (!hasTimedOut() && !hasSubstitute) {
      trackStages(stages);
      runCompletion(completion);
      return;
    }
    SampledWait expired = findExpiredWait();
    // After a timeout of its own stage, a wait for another future does not deliver the result.
    OwnWaitFilter filter =
        hasSubstitute || (hasWrites && expired != null && expired.sourceProbes.contains(this))
            ? new OwnWaitFilter()
            : null;
    SampledWait wait = findWait();
    while ((wait == null || (filter != null && !(filter.acceptsWait(wait) && wait.isParked())))
        && !future.isDone()
        && (isResultNeeded.getAsBoolean() || (expired != null && expired.isDeliveryNeeded))
        && pauseBeforePoll(deadlineNanos)) {
      wait = findWait();
    }
    // Each verdict precedes the completion, after which the caller can commit.
    if (wait == null) {
      delivery = Delivery.MISSED;
      runCompletion(completion);
      return;
    }
    boolean isOtherWait = filter != null && filter.dependents == null;
    if (filter != null && filter.dependents != null) {
      filter.dependents.removeCompleteStages();
      trackStages(PendingStages.createStages(context, caller, future, filter.dependents));
    }
    addDeliveries(expired, 1);
    int workCount = PendingWork.countBegunWork(context);
    runCompletion(completion);
    if (!wait.isReleased()) {
      addDeliveries(expired, -1);
      if (isOtherWait) {
        delivery = Delivery.MISSED;
      } else if ((expired != null || !hasSubstitute)
          // A stage that has begun more work passes the result on later, where no probe sees it.
          && PendingWork.countBegunWork(context) == workCount) {
        delivery = Delivery.INDIRECT;
        if (expired != null && isResultNeeded.getAsBoolean()) {
          expired.isDeliveryNeeded = true;
        }
      }
    }
  }

  /** It is final once all tasks and calls of the transaction have ended. */
  boolean isResultLost() {
    if (hasLostStage()) {
      return true;
    }
    if (delivery != Delivery.INDIRECT) {
      return delivery == Delivery.MISSED;
    }
    SampledWait expired = findExpiredWait();
    return expired == null || expired.deliveryCount.get() == 0;
  }

  /** Returns whether a stage has timed out after the completion. The caller must have returned. */
  boolean hasLostStage() {
    PendingStages stages = pendingStages;
    return stages != null && stages.checkLossAfterReturn();
  }

  /** The result of an earlier task can depend on this one's, as through {@code allOf}. */
  private void waitForWaitersOfOtherResults(long deadlineNanos) {
    Collection<PendingStages> tracked = PendingStages.listTracked(context);
    if (future.isDone() || tracked.stream().noneMatch(PendingStages::hasExpiredWait)) {
      return;
    }
    FutureDependents dependents = readDependents();
    for (PendingStages stages : tracked) {
      while (stages.isMissingWaiter(dependents)) {
        if (context.isRollbackOnly() || !pauseBeforePoll(deadlineNanos)) {
          stages.recordMissingWaiter();
          break;
        }
      }
    }
  }

  /** Returns false at once after {@code deadlineNanos} or an interrupt. */
  private static boolean pauseBeforePoll(long deadlineNanos) {
    if (Thread.currentThread().isInterrupted() || System.nanoTime() - deadlineNanos >= 0) {
      return false;
    }
    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    return true;
  }

  private void trackStages(@Nullable PendingStages stages) {
    if (stages != null) {
      pendingStages = stages;
      stages.startTracking();
    }
  }

  /** The snapshot removes the markers if no live dependent is above them. */
  private FutureDependents readDependents() {
    markerLock.lock();
    try {
      checkMarkers();
      return FutureDependents.readDependents(List.of(future));
    } finally {
      if (future.getNumberOfDependents() < MARKER_COUNT && !future.isDone()) {
        addMarkers();
      }
      markerLock.unlock();
    }
  }

  private void runCompletion(Runnable completion) {
    PendingStages.listTracked(context).forEach(PendingStages::checkSubstitutes);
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
    // A snapshot checks the markers itself, and must not delay the samples of other probes.
    if (markerLock.tryLock()) {
      try {
        checkMarkers();
      } finally {
        markerLock.unlock();
      }
    }
    // In this order, so that the previous wait has ended before a new one replaces it.
    SampledWait wait =
        future.getNumberOfDependents() > initialDependentCount ? caller.findWait() : null;
    if (wait == null) {
      return true;
    }
    boolean isNewWait = !wait.isSameWait(latestWait);
    latestWait = wait;
    if (findExpiredWait() == null) {
      sampledWait = wait;
      if (isNewWait && wait.canExpire()) {
        WaitSampler.addInspection(wait, () -> attributeWait(wait));
      }
    }
    return true;
  }

  @SuppressWarnings("UndefinedEquals") // A future equals only itself.
  private void attributeWait(SampledWait wait) {
    CompletableFuture<?> awaited = wait.findAwaitedFuture(readDependents());
    if (awaited != null) {
      wait.sourceProbes.add(this);
    }
    if (future.equals(awaited)) {
      wait.awaitedProbes.add(this);
    }
  }

  private boolean hasTimedOut() {
    markerLock.lock();
    try {
      checkMarkers();
    } finally {
      markerLock.unlock();
    }
    return (hasLostMarkers || findExpiredWait() != null) && !future.isDone();
  }

  private void addMarkers() {
    endedCompletionCount = caller.endedCompletionCount.get();
    CompletableFuture<?>[] sources = new CompletableFuture<?>[MARKER_COUNT];
    Arrays.fill(sources, future);
    CompletableFuture.anyOf(sources).complete(true);
  }

  /**
   * The winner of an {@code anyOf} removes the markers too. Another task is no timeout. The calling
   * thread holds {@link #markerLock}.
   */
  private void checkMarkers() {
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

  /** A wait for the own future of a probe concerns no other probe. */
  private @Nullable SampledWait findExpiredWait() {
    SampledWait wait = sampledWait;
    if (wait == null || !wait.hasExpired()) {
      return null;
    }
    return wait.awaitedProbes.isEmpty() || wait.awaitedProbes.contains(this) ? wait : null;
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
