package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task, handler callback, local transaction or remote call of a global transaction. The service's
 * response or commit request waits for it, because a write that follows the decision is refused.
 *
 * <p>Work counts by what its caller saw. If it writes, and the caller gets a timeout or an
 * exception instead of its result, or returns without waiting for its future, the transaction rolls
 * back. Thread-safe. See journal/decisions/spring/lost-results.md.
 */
public final class PendingWork {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingWork.class);

  /**
   * A task may signal its caller, as through a latch, just before its future completes. It counts
   * as awaited if it then ends within this time, and without a write.
   */
  private static final long END_GRACE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final String FAILURE_REASON =
      "a task or call has written, and its caller got a timeout or an exception instead of its result";
  private static final String UNAWAITED_REASON =
      "a task or call has written, and its caller did not wait until its future was complete";

  /** A future that knows whether its consumers have given up on it, or on one of its stages. */
  public interface ObservedResult {
    boolean isAbandoned();

    /**
     * Returns false if a consumer can wait without this object's knowledge, as through anyOf. If
     * true, {@link #isAbandoned} also covers failure and cancellation.
     */
    boolean observesAllWaits();

    /** Returns whether a consumer's last wait has got the result, or that of a stage. */
    boolean isDelivered();
  }

  /** The work of one context that nobody has waited for yet. */
  private record Registry(Queue<PendingWork> queue, AtomicInteger begunCount) {}

  /** The moment at which the caller went on without the result. */
  private record Abandonment(long timeNanos, String reason) {}

  private final CountDownLatch completion = new CountDownLatch(1);
  private final TransactionContext context;

  /** The task that has begun this work. It has the writes of this work too. */
  private final @Nullable PendingWork parent;

  private volatile @Nullable Thread runningThread;
  private volatile @Nullable Future<?> future;
  private volatile @Nullable TimeoutProbe probe;
  private volatile @Nullable Abandonment abandonment;
  private volatile @Nullable String lossReason;
  private volatile boolean hasWrites;

  private PendingWork(TransactionContext context) {
    this.context = context;
    parent = context.findRunningTask();
  }

  public static PendingWork beginWork(TransactionContext context) {
    PendingWork work = new PendingWork(context);
    Registry registry =
        context.getAttachment(
            Registry.class, () -> new Registry(new ConcurrentLinkedQueue<>(), new AtomicInteger()));
    registry.begunCount().incrementAndGet();
    registry.queue().add(work);
    return work;
  }

  /**
   * Creates work whose caller blocks for it or reports its loss, so that no commit waits for it.
   */
  static PendingWork createBlockingWork(TransactionContext context) {
    return new PendingWork(context);
  }

  /** Includes the work that has ended. */
  public static int countBegunWork(TransactionContext context) {
    Registry registry = context.findAttachment(Registry.class);
    return registry == null ? 0 : registry.begunCount().get();
  }

  /** Returns false if {@link #waitUntilFinished} has nothing to do. */
  public static boolean hasWork(TransactionContext context) {
    Registry registry = context.findAttachment(Registry.class);
    return registry != null && !registry.queue().isEmpty();
  }

  /**
   * Precedes a commit or a receipt that a task of {@code context} may request. It ends the calling
   * thread's own work, and the tasks that may be waiting for that thread.
   */
  public static void endCallingWork(TransactionContext context) {
    Registry registry = context.findAttachment(Registry.class);
    if (registry == null) {
      return;
    }
    Set<Thread> threads = new HashSet<>();
    threads.add(Thread.currentThread());
    for (PendingWork task = context.findRunningTask(); task != null; task = task.parent) {
      Thread thread = task.runningThread;
      if (thread != null && !task.isEnded()) {
        threads.add(thread);
      }
    }
    for (PendingWork work : registry.queue()) {
      if (!work.isEnded() && threads.contains(work.runningThread)) {
        work.future = null;
        work.endWork();
      }
    }
  }

  /**
   * Notes that the code which holds the futures of {@code context} has returned. Only a task that
   * is still running can see the result of an incomplete one. It does not block.
   */
  public static void recordReturn(TransactionContext context) {
    Registry registry = context.findAttachment(Registry.class);
    if (registry == null) {
      return;
    }
    for (PendingWork work : registry.queue()) {
      work.checkSubstitution();
      if (!work.hasRunningAncestor()) {
        work.checkProbe(TimeoutProbe::hasLostStage);
      }
      // In this order, because a task ends after the futures that it waits for.
      if (work.hasUnobservedFuture() && !work.hasRunningAncestor() && !work.isFutureDone()) {
        work.recordAbandonment(UNAWAITED_REASON);
        if (work.isEnded() && !work.isFutureDone()) {
          work.recordLoss(UNAWAITED_REASON);
        }
      }
    }
  }

  /**
   * Waits for all work of {@code context}, including the work that it starts meanwhile. Marks the
   * context rollback-only if the transaction's timeout comes first, or if a result was lost.
   */
  public static void waitUntilFinished(TransactionContext context) {
    Registry registry = context.findAttachment(Registry.class);
    if (registry == null) {
      return;
    }
    Queue<PendingWork> queue = registry.queue();
    for (PendingWork work : queue) {
      if (work.future != null && !work.hasRunningAncestor()) {
        work.checkFuture(); // The rollback need not wait for the work.
      }
    }
    List<PendingWork> endedWork = new ArrayList<>();
    for (PendingWork work = queue.peek();
        work != null && !context.isRollbackOnly();
        work = queue.peek()) {
      if (work.isEnded() || context.waitForWork(work.completion)) {
        work.checkFuture();
        queue.remove(work);
        endedWork.add(work);
      } else if (context.getRemainingTime().isZero()) {
        LOGGER.warn(
            "Transaction {} timed out while waiting for a task or call that it started. Start work that outlives it from an after-commit listener or a NOT_SUPPORTED method",
            context);
      }
    }
    endedWork.forEach(work -> work.checkProbe(TimeoutProbe::isResultLost));
  }

  /** Gives this work the {@code future} from which its caller gets the result. */
  public void setFuture(Future<?> future) {
    this.future = future;
    if (future instanceof CompletableFuture<?> stage && !(future instanceof ObservedResult)) {
      // A thread that waits for a future can run its callbacks too.
      Thread caller = Thread.currentThread();
      var unused =
          stage.whenComplete(
              (value, failure) -> {
                Thread completer = Thread.currentThread();
                checkSubstitution();
                if (!completer.equals(runningThread) && !completer.equals(caller) && !isEnded()) {
                  recordAbandonment(FAILURE_REASON);
                }
              });
    }
  }

  /** Like {@link #setFuture}, if the code that completes {@code future} reports a substitute. */
  public void setOwnFuture(Future<?> future) {
    this.future = future;
  }

  /** See {@link TimeoutProbe#startProbe}. */
  public TimeoutProbe startProbe(CompletableFuture<?> result) {
    TimeoutProbe started = TimeoutProbe.startProbe(context, result);
    setProbe(started);
    return started;
  }

  /** Gives this work the probe of a future whose value depends on its result. */
  public void setProbe(TimeoutProbe probe) {
    this.probe = probe;
    if (hasWrites) {
      probe.recordWrite();
    }
  }

  /** Returns whether this work has written, and its caller can still get the result and commit. */
  boolean hasDeliverableWrites() {
    return hasWrites && abandonment == null && !context.isRollbackOnly();
  }

  /** Notes that the calling thread performs this work until it ends. */
  public void assignCallingThread() {
    runningThread = Thread.currentThread();
  }

  /** Notes a write of this work, or of a participant that it has called. */
  public void recordWrite() {
    for (PendingWork work = this; work != null; work = work.parent) {
      work.hasWrites = true;
      TimeoutProbe resultProbe = work.probe;
      if (resultProbe != null) {
        resultProbe.recordWrite();
      }
      Abandonment earlier = work.abandonment;
      String reason = earlier != null ? earlier.reason() : work.lossReason;
      if (reason != null) {
        context.markRollbackOnly(reason);
      }
    }
  }

  /** Notes that the caller gets a timeout or an exception instead of the result. */
  public void recordFailure() {
    recordLoss(FAILURE_REASON);
  }

  /** It is idempotent. */
  public void endWork() {
    Abandonment earlier = abandonment;
    if (earlier != null
        && !isEnded()
        && System.nanoTime() - earlier.timeNanos() > END_GRACE_PERIOD_NANOS) {
      recordLoss(earlier.reason());
    }
    completion.countDown();
  }

  private void recordAbandonment(String reason) {
    if (abandonment == null) {
      abandonment = new Abandonment(System.nanoTime(), reason);
    }
  }

  private void recordLoss(String reason) {
    lossReason = reason;
    if (hasWrites) {
      context.markRollbackOnly(reason);
    }
  }

  /** A future that is complete while its function still runs has a value from another thread. */
  private void checkSubstitution() {
    Thread thread = runningThread;
    if (thread != null
        && !thread.equals(Thread.currentThread())
        && !isEnded()
        && future instanceof CompletableFuture<?> stage
        && !(stage instanceof ObservedResult)
        && stage.isDone()
        && TaskFutures.isRunningFunction(thread)
        && !isEnded()) { // Otherwise, the stack may be that of the thread's next task.
      recordFailure();
    }
  }

  private void checkFuture() {
    Future<?> result = future;
    if (result != null
        && ((result instanceof ObservedResult observed && observed.isAbandoned())
            || (hasUnobservedFuture() && hasFailed(result)))) {
      recordFailure();
    }
  }

  private void checkProbe(Predicate<TimeoutProbe> isLost) {
    TimeoutProbe resultProbe = probe;
    if (resultProbe != null
        && isLost.test(resultProbe)
        && !(future instanceof ObservedResult observed && observed.isDelivered())) {
      recordFailure();
    }
  }

  private static boolean hasFailed(Future<?> result) {
    if (result instanceof CompletableFuture<?> stage) {
      return stage.isCompletedExceptionally();
    }
    try {
      if (result.isDone()) {
        result.get();
      }
      return false;
    } catch (ExecutionException | CancellationException failure) {
      return true;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private boolean hasUnobservedFuture() {
    Future<?> result = future;
    return result != null
        && !(result instanceof ObservedResult observed && observed.observesAllWaits());
  }

  private boolean isFutureDone() {
    Future<?> result = future;
    return result == null || result.isDone();
  }

  private boolean isEnded() {
    return completion.getCount() == 0;
  }

  private boolean hasRunningAncestor() {
    for (PendingWork task = parent; task != null; task = task.parent) {
      if (!task.isEnded()) {
        return true;
      }
    }
    return false;
  }
}
