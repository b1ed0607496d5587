package dev.quorate.spring.executor;

import java.util.concurrent.FutureTask;

/**
 * A task in the queue of a {@code ThreadPoolTaskExecutor}. It is a future, because the executor's
 * shutdown cancels those, and drops other tasks without notice.
 */
final class QueuedTask extends FutureTask<Boolean> {
  private final PropagatedTask task;

  QueuedTask(PropagatedTask task) {
    super(task, true);
    this.task = task;
  }

  PropagatedTask getTask() {
    return task;
  }

  /** Unlike the inherited method, it passes an exception on to the thread's handler. */
  @Override
  public void run() {
    if (!isCancelled()) {
      try {
        task.run();
      } finally {
        set(true);
      }
    }
  }

  @Override
  protected void done() {
    if (isCancelled()) {
      task.cancelTask();
    }
  }
}
