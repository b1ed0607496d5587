package dev.quorate.client.internal.participant;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionContext.LocalCallable;
import dev.quorate.client.TransactionContext.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Code that runs on any thread, with the scope of the thread that has created this object. */
public final class BoundTask {
  private final @Nullable TransactionContext context = TransactionContext.getCurrent();
  private final Supplier<Scope> binding = TransactionContext.captureBinding();
  private final @Nullable IndependentWork independentWork = IndependentWork.findCurrent();
  private final @Nullable PendingWork work;

  private BoundTask(boolean isBlocking) {
    if (context == null) {
      work = null;
    } else {
      work = isBlocking ? PendingWork.createBlockingWork(context) : PendingWork.beginWork(context);
    }
  }

  /** The commit waits until the result has run, or {@link #recordRejection} is called. */
  public static BoundTask beginTask() {
    BoundTask task = new BoundTask(/* isBlocking= */ false);
    if (task.context == null) {
      IndependentWork.recordStart();
    }
    return task;
  }

  /** For code whose caller blocks until it has ended, or else rolls the transaction back. */
  public static BoundTask createBlockingTask() {
    return new BoundTask(/* isBlocking= */ true);
  }

  /** Runs {@code runnable} on {@code executor} as a task of the calling thread. */
  public static void submitTask(Executor executor, Runnable runnable) {
    BoundTask task = beginTask();
    Runnable observed = task.observeRunnable(runnable);
    try {
      executor.execute(() -> task.runBound(observed));
    } catch (RuntimeException | Error rejection) {
      task.recordRejection();
      throw rejection;
    }
  }

  public @Nullable TransactionContext getContext() {
    return context;
  }

  /** Returns the code to run instead of {@code runnable}, which may complete a future. */
  public Runnable observeRunnable(Runnable runnable) {
    TaskFutures.TaskParts parts = work == null ? null : TaskFutures.findParts(runnable);
    if (work == null || parts == null) {
      return runnable;
    }
    boolean isWrapper = !(runnable instanceof CompletableFuture.AsynchronousCompletionTask);
    Supplier<?> function = parts.function();
    // Another subclass can override the methods with which a replacement would complete it.
    if (function == null
        || (isWrapper && !TaskFutures.isInSubmission())
        || !(parts.future().getClass() == CompletableFuture.class
            || parts.future() instanceof PendingWork.ObservedResult)) {
      work.setFuture(parts.future());
      return runnable;
    }
    work.setOwnFuture(parts.future());
    Runnable observed =
        new ObservedAsyncTask(work, (CompletableFuture<?>) parts.future(), function);
    try {
      return TaskWrappers.replaceTask(runnable, observed);
    } catch (ReflectiveOperationException immutableWrapper) {
      work.setFuture(parts.future());
      return runnable;
    }
  }

  /** See {@link PendingWork#setFuture}. */
  public void setFuture(Future<?> future) {
    if (work != null) {
      work.setFuture(future);
    }
  }

  /** Stops the transaction from waiting for this task, which never runs. */
  public void recordRejection() {
    if (work != null) {
      work.endWork();
    }
  }

  public void runBound(Runnable runnable) {
    this.<@Nullable Void, RuntimeException>callBound(
        () -> {
          runnable.run();
          return null;
        });
  }

  /** If {@code action} throws after a write, the transaction rolls back. */
  public <T extends @Nullable Object, E extends Throwable> T callBound(LocalCallable<T, E> action)
      throws E {
    IndependentWork outerWork = IndependentWork.replaceCurrent(independentWork);
    try (Scope scope = binding.get()) {
      if (work != null) {
        work.assignCallingThread();
        scope.setRunningTask(work);
      }
      return action.call();
    } catch (Throwable failure) {
      if (work != null) {
        work.recordFailure();
      }
      throw failure;
    } finally {
      var unused = IndependentWork.replaceCurrent(outerWork);
      if (work != null) {
        work.endWork();
      }
    }
  }
}
