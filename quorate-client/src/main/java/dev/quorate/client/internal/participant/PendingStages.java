package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The stages of a writing task or call that has ended, such as an {@code allOf} with a slower task.
 * The result is lost if one of them gets a substitute, or if the caller's last wait for one
 * expires. Thread-safe. See journal/decisions/spring/lost-results.md.
 */
final class PendingStages {
  private record Registry(Queue<PendingStages> queue) {}

  /** One wait of the caller for {@code stage}. */
  private static final class StageWait {
    final SampledWait sampledWait;
    final CompletableFuture<?> stage;

    /** Whether a source of the stage has ended after the timeout, while the caller did not wait. */
    volatile boolean isAbandoned;

    /**
     * Whether the caller has gone on with other work after the timeout. A plain future may complete
     * the stage meanwhile, and no probe sees that.
     */
    volatile boolean precedesOtherWork;

    StageWait(SampledWait sampledWait, CompletableFuture<?> stage) {
      this.sampledWait = sampledWait;
      this.stage = stage;
    }

    boolean hasExpiredWithoutResult() {
      return sampledWait.hasExpired() && !stage.isDone();
    }
  }

  private final TransactionContext context;
  private final WaitSampler.Caller caller;
  private final FutureDependents dependents;

  /** Only the sampler's thread uses it. */
  private @Nullable SampledWait queuedWait;

  private volatile @Nullable SampledWait inspectedWait;
  private volatile @Nullable StageWait lastWait;
  private volatile boolean isLost;
  private volatile boolean isClosed;

  private PendingStages(
      TransactionContext context, WaitSampler.Caller caller, FutureDependents dependents) {
    this.context = context;
    this.caller = caller;
    this.dependents = dependents;
  }

  /**
   * Returns null if the root of {@code dependents}, {@code future}, has no incomplete stage. It
   * also does if the caller waits for {@code future} itself, and so gets the result.
   */
  @SuppressWarnings("UndefinedEquals") // A future equals only itself.
  static @Nullable PendingStages createStages(
      TransactionContext context,
      WaitSampler.Caller caller,
      CompletableFuture<?> future,
      FutureDependents dependents) {
    SampledWait wait = SampledWait.findWait(caller.thread);
    CompletableFuture<?> stage = wait == null ? null : wait.findAwaitedFuture(dependents);
    if (future.equals(stage) || dependents.listIncompleteFutures().size() < 2) {
      return null;
    }
    PendingStages stages = new PendingStages(context, caller, dependents);
    // The wait may expire before the next sample.
    if (wait != null && stage != null && wait.tryInspect()) {
      stages.lastWait = new StageWait(wait, stage);
    }
    return stages;
  }

  /** Precedes the completion of the root. */
  void startTracking() {
    context
        .getAttachment(Registry.class, () -> new Registry(new ConcurrentLinkedQueue<>()))
        .queue()
        .add(this);
    WaitSampler.addProbe(this::sampleCaller);
  }

  static Collection<PendingStages> listTracked(TransactionContext context) {
    Registry registry = context.findAttachment(Registry.class);
    return registry == null ? List.of() : registry.queue();
  }

  /** Precedes the completion of any task or call, which can hide the evidence of a substitute. */
  void checkSubstitutes() {
    if (dependents.hasSubstitute()) {
      isLost = true;
    }
  }

  /** Returns whether the caller's last wait for a stage has expired, and no other one has begun. */
  boolean hasExpiredWait() {
    StageWait wait = lastWait;
    return !isLost && wait != null && !wait.isAbandoned && wait.hasExpiredWithoutResult();
  }

  /** Returns whether the caller has stopped waiting for one of {@code otherDependents}. */
  boolean isMissingWaiter(FutureDependents otherDependents) {
    StageWait wait = lastWait;
    if (wait == null || !hasExpiredWait() || !otherDependents.containsFuture(wait.stage)) {
      return false;
    }
    SampledWait currentWait = SampledWait.findWait(caller.thread);
    return currentWait == null || !currentWait.tryInspect() || !recordWait(currentWait);
  }

  /** Notes that a source completes the awaited stage, or may do so, without a waiter. */
  void recordMissingWaiter() {
    StageWait wait = lastWait;
    if (wait != null && wait.hasExpiredWithoutResult()) {
      wait.isAbandoned = true;
    }
  }

  /** The caller has returned, so it waits no more. It is final once all work has ended. */
  boolean checkLossAfterReturn() {
    isClosed = true;
    checkSubstitutes();
    StageWait wait = lastWait;
    if (wait != null
        && (wait.isAbandoned || wait.precedesOtherWork || wait.hasExpiredWithoutResult())) {
      isLost = true;
    }
    return isLost;
  }

  private boolean sampleCaller() {
    checkSubstitutes();
    if (isClosed
        || context.isRollbackOnly()
        || context.getRemainingTime().isZero()
        || dependents.listIncompleteFutures().isEmpty()) {
      return false;
    }
    SampledWait wait = caller.findWait();
    StageWait previous = lastWait;
    if (previous != null
        && previous.hasExpiredWithoutResult()
        && (wait == null
            || (wait.isSameWait(inspectedWait) && !wait.isSameWait(previous.sampledWait)))) {
      previous.precedesOtherWork = true;
    }
    if (wait != null && !wait.isSameWait(queuedWait) && (wait.canExpire() || lastWait != null)) {
      queuedWait = wait;
      WaitSampler.addInspection(
          wait,
          () -> {
            var unused = recordWait(wait);
          });
    }
    return true;
  }

  /** Returns whether {@code wait} is one for a stage. */
  private synchronized boolean recordWait(SampledWait wait) {
    if (!wait.isSameWait(inspectedWait)) {
      inspectedWait = wait;
      CompletableFuture<?> stage =
          wait.findAwaitedFuture(
              FutureDependents.readDependents(dependents.listIncompleteFutures()));
      if (stage != null) {
        lastWait = new StageWait(wait, stage);
      }
    }
    StageWait latestWait = lastWait;
    return latestWait != null && wait.isSameWait(latestWait.sampledWait);
  }
}
