package dev.quorate.client.tcc;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Starts first attempts before the tasks of transactions whose last task has failed, so that slow
 * failures do not queue ahead of healthy callbacks. Retries keep one worker, and use all that are
 * idle. Thread-safe.
 */
final class WorkerQueue {
  private static final int MAX_FAILED_TRANSACTION_COUNT = 65_536;

  private static final class TaskGroup {
    final Deque<Runnable> queuedTasks = new ArrayDeque<>();
    int runningCount;
  }

  private final Executor workers;
  private final TaskGroup firstAttempts = new TaskGroup();
  private final TaskGroup retries = new TaskGroup();

  /** Bounded, because another instance can complete a transaction. */
  private final Set<Long> failedTransactionIds = new LinkedHashSet<>();

  private boolean wasRetrySelected;

  WorkerQueue(Executor workers) {
    this.workers = workers;
  }

  synchronized void submitTask(long transactionId, Runnable task) {
    addTask(failedTransactionIds.contains(transactionId) ? retries : firstAttempts, task);
  }

  /** Queues a task without an order, such as a repeated cancel, among the retries. */
  synchronized void submitRepetition(Runnable task) {
    addTask(retries, task);
  }

  /** Queues a task that has waited for a slot of its action, and holds that slot now. */
  synchronized void submitFirst(Runnable task) {
    workers.execute(() -> takeTask().run());
    firstAttempts.queuedTasks.addFirst(task);
  }

  private void addTask(TaskGroup group, Runnable task) {
    // In this order, a rejected task is not queued. The worker waits for this object's monitor.
    workers.execute(() -> takeTask().run());
    group.queuedTasks.add(task);
  }

  synchronized void recordResult(long transactionId, boolean isSuccess) {
    if (isSuccess) {
      failedTransactionIds.remove(transactionId);
    } else if (failedTransactionIds.add(transactionId)
        && failedTransactionIds.size() > MAX_FAILED_TRANSACTION_COUNT) {
      failedTransactionIds.remove(failedTransactionIds.iterator().next());
    }
  }

  private synchronized Runnable takeTask() {
    wasRetrySelected = isRetryNext();
    TaskGroup group = wasRetrySelected ? retries : firstAttempts;
    Runnable task = group.queuedTasks.remove();
    group.runningCount++;
    return () -> {
      try {
        task.run();
      } finally {
        recordEnd(group);
      }
    };
  }

  private boolean isRetryNext() {
    if (retries.queuedTasks.isEmpty() || firstAttempts.queuedTasks.isEmpty()) {
      return firstAttempts.queuedTasks.isEmpty();
    }
    return retries.runningCount == 0 && (firstAttempts.runningCount > 0 || !wasRetrySelected);
  }

  private synchronized void recordEnd(TaskGroup group) {
    group.runningCount--;
  }
}
