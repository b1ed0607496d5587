package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.scheduling.concurrent.CustomizableThreadFactory;

/**
 * A task, handler callback, local transaction or remote call of a global transaction. The service's
 * response or commit request waits for it, because a write that follows the decision is refused.
 */
public final class PendingWork {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingWork.class);
  static final Executor WAIT_EXECUTOR = createWaitExecutor();

  private final CountDownLatch completion = new CountDownLatch(1);

  /** The work of one context that nobody has waited for yet. */
  private record Registry(Queue<PendingWork> queue, AtomicInteger begunCount) {}

  private PendingWork() {}

  public static PendingWork beginWork(TransactionContext context) {
    PendingWork work = new PendingWork();
    getRegistry(context).begunCount().incrementAndGet();
    getQueue(context).add(work);
    return work;
  }

  /** Includes the work that has ended. */
  public static int countBegunWork(TransactionContext context) {
    return getRegistry(context).begunCount().get();
  }

  /**
   * Waits for all work of {@code context}, including the work that it starts meanwhile. Marks the
   * context rollback-only if the transaction's timeout comes first.
   */
  public static void waitUntilFinished(TransactionContext context) {
    Queue<PendingWork> queue = getQueue(context);
    for (PendingWork work = queue.peek();
        work != null && !context.isRollbackOnly();
        work = queue.peek()) {
      if (context.waitForWork(work.completion)) {
        queue.remove(work);
      } else if (context.getRemainingTime().isZero()) {
        LOGGER.warn(
            "Transaction {} timed out while waiting for a task or call that it started. Start work that outlives it from an after-commit listener or a NOT_SUPPORTED method",
            context);
      }
    }
  }

  /**
   * Runs {@code action} after {@link #waitUntilFinished}. If there is work, another thread waits
   * for it, because the calling thread may be the one that performs it.
   */
  public static void runWhenFinished(TransactionContext context, Runnable action) {
    if (getQueue(context).isEmpty()) {
      action.run();
      return;
    }
    WAIT_EXECUTOR.execute(
        () -> {
          waitUntilFinished(context);
          action.run();
        });
  }

  /** It is idempotent. */
  public void endWork() {
    completion.countDown();
  }

  private static Executor createWaitExecutor() {
    CustomizableThreadFactory threads = new CustomizableThreadFactory("quorate-response-");
    threads.setDaemon(true);
    return Executors.newCachedThreadPool(threads);
  }

  private static Queue<PendingWork> getQueue(TransactionContext context) {
    return getRegistry(context).queue();
  }

  private static Registry getRegistry(TransactionContext context) {
    return context.getAttachment(
        Registry.class, () -> new Registry(new ConcurrentLinkedQueue<>(), new AtomicInteger()));
  }
}
