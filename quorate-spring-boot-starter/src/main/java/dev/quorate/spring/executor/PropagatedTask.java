package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.BoundTask;
import dev.quorate.spring.internal.context.CallbackTasks;
import dev.quorate.spring.internal.context.TransactionScope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.springframework.core.task.TaskDecorator;

/** A task that belongs to the global transaction of the thread that creates it, or to none. */
final class PropagatedTask implements Runnable {
  private final CompletableFuture<Boolean> completion = CallbackTasks.registerTask();
  private final BoundTask task = BoundTask.beginTask();
  private final Runnable delegate;

  PropagatedTask(Runnable submittedTask) {
    delegate = task.observeRunnable(submittedTask);
  }

  PropagatedTask(Runnable submittedTask, TaskDecorator decorator) {
    try {
      delegate = decorator.decorate(task.observeRunnable(submittedTask));
    } catch (RuntimeException rejection) {
      recordRejection();
      throw rejection;
    }
  }

  void submitTo(Executor executor) {
    try {
      executor.execute(this);
    } catch (RuntimeException rejection) {
      recordRejection();
      throw rejection;
    }
  }

  /** Stops the transaction from waiting for this task. */
  void recordRejection() {
    task.recordRejection();
    completion.complete(true);
  }

  /** Rolls the transaction back, because nothing tells its code that this task never runs. */
  void recordDiscard() {
    TransactionContext context = task.getContext();
    if (context != null) {
      context.markRollbackOnly("an executor discarded a task");
    }
    recordRejection();
  }

  @Override
  public void run() {
    try {
      TransactionScope.<@Nullable Void, RuntimeException>callTask(
          task,
          () -> {
            delegate.run();
            return null;
          });
    } finally {
      completion.complete(true);
    }
  }
}
