package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.BoundTask;
import dev.quorate.spring.internal.context.CallbackTasks;
import dev.quorate.spring.internal.context.TransactionScope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.springframework.core.task.TaskDecorator;

/** A task that belongs to the global transaction of the thread that creates it, or to none. */
final class PropagatedTask implements Runnable {
  /** One call that passes a task to an executor, whose decorator may wrap it once more. */
  private static final class Submission {
    final @Nullable PropagatedTask outerTask;
    @Nullable PropagatedTask decoratedTask;

    Submission(@Nullable PropagatedTask outerTask) {
      this.outerTask = outerTask;
    }
  }

  private static final ThreadLocal<@Nullable Submission> SUBMISSION = new ThreadLocal<>();

  private final CompletableFuture<Boolean> completion = CallbackTasks.registerTask();
  private final BoundTask task = BoundTask.beginTask();
  private final Runnable submittedTask;
  private final Runnable delegate;

  /** The task that this one runs, if the executor has got it inside a future of its own. */
  private @Nullable PropagatedTask outerTask;

  private volatile boolean hasStarted;

  PropagatedTask(Runnable submittedTask) {
    this(submittedTask, undecorated -> undecorated);
  }

  private PropagatedTask(Runnable submittedTask, TaskDecorator decorator) {
    this.submittedTask = submittedTask;
    try {
      // The future of a queued task is not one that its submitter waits for.
      delegate =
          decorator.decorate(
              submittedTask instanceof QueuedTask
                  ? submittedTask
                  : task.observeRunnable(submittedTask));
    } catch (RuntimeException rejection) {
      recordRejection();
      throw rejection;
    }
  }

  /** For the decorator of an executor, which gets no notice of a later rejection. */
  static PropagatedTask decorateTask(Runnable submittedTask, TaskDecorator decorator) {
    PropagatedTask decorated = new PropagatedTask(submittedTask, decorator);
    Submission submission = SUBMISSION.get();
    if (submission != null && submission.decoratedTask == null) {
      submission.decoratedTask = decorated;
      decorated.outerTask = submission.outerTask;
    }
    return decorated;
  }

  /** If {@code action} throws, the task that it has passed to {@link #decorateTask} is rejected. */
  static <T extends @Nullable Object, E extends Throwable> T callSubmission(
      TransactionContext.LocalCallable<T, E> action) throws E {
    Submission outer = SUBMISSION.get();
    return callSubmission(outer == null ? null : outer.outerTask, action);
  }

  private static <T extends @Nullable Object, E extends Throwable> T callSubmission(
      @Nullable PropagatedTask outerTask, TransactionContext.LocalCallable<T, E> action) throws E {
    Submission outer = SUBMISSION.get();
    Submission submission = new Submission(outerTask);
    SUBMISSION.set(submission);
    try {
      return action.call();
    } catch (RuntimeException rejection) {
      if (submission.decoratedTask != null && !submission.decoratedTask.hasStarted) {
        submission.decoratedTask.recordRejection();
      }
      throw rejection;
    } finally {
      SUBMISSION.set(outer);
    }
  }

  void submitTo(Executor executor) {
    try {
      PropagatedTask.<@Nullable Void, RuntimeException>callSubmission(
          this,
          () -> {
            executor.execute(this);
            return null;
          });
    } catch (RuntimeException rejection) {
      recordRejection();
      throw rejection;
    }
  }

  /** Discards this task unless it has started, and cancels the future of its submitter. */
  void cancelTask() {
    if (hasStarted) {
      return;
    }
    recordDiscard();
    if (submittedTask instanceof Future<?> future) {
      future.cancel(/* mayInterruptIfRunning= */ false);
    }
    if (outerTask != null) {
      outerTask.cancelTask();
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
    hasStarted = true;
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
