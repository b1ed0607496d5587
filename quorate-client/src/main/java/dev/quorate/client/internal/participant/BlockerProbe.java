package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/**
 * Like {@link TimeoutProbe}, for an unknown future that is the blocker of its waiters, as Guava's
 * are. A result is lost if it completes a future for which the caller has stopped waiting.
 */
@SuppressWarnings("UndefinedEquals") // A future equals only itself.
public final class BlockerProbe {
  private final Thread caller = Thread.currentThread();
  private final TransactionContext context;
  private final Set<Future<?>> awaitedFutures = new CopyOnWriteArraySet<>();
  private volatile boolean isCompleted;

  private BlockerProbe(TransactionContext context) {
    this.context = context;
  }

  /** The calling thread is the consumer of the future. */
  public static BlockerProbe startProbe(TransactionContext context) {
    BlockerProbe probe = new BlockerProbe(context);
    WaitSampler.addProbe(probe::sampleCaller);
    return probe;
  }

  /** Runs {@code completion}, and notes a lost result in {@code work}. The commit must wait. */
  public void completeFuture(Runnable completion, PendingWork work) {
    isCompleted = true;
    Object blocker = LockSupport.getBlocker(caller);
    List<Future<?>> abandoned =
        awaitedFutures.stream()
            .filter(future -> !future.equals(blocker) && !future.isDone())
            .toList();
    completion.run();
    if (abandoned.stream().anyMatch(Future::isDone)) {
      work.recordFailure();
    }
  }

  private boolean sampleCaller() {
    if (isCompleted || context.getRemainingTime().isZero()) {
      return false;
    }
    if (LockSupport.getBlocker(caller) instanceof Future<?> future
        && !(future instanceof ForkJoinTask<?>)) {
      awaitedFutures.add(future);
    }
    return true;
  }
}
