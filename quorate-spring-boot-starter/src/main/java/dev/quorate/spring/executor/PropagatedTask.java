package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.IndependentWork;
import dev.quorate.spring.internal.context.CallbackTasks;
import dev.quorate.spring.internal.context.PendingWork;
import dev.quorate.spring.internal.context.TransactionScope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A task that belongs to the global transaction of the thread that creates it, or to none. */
final class PropagatedTask implements Runnable {
  private final @Nullable TransactionContext context = TransactionContext.getCurrent();
  private final @Nullable PendingWork work =
      context == null ? null : PendingWork.beginWork(context);
  private final Supplier<TransactionContext.Scope> binding = TransactionContext.captureBinding();
  private final CompletableFuture<Boolean> completion = CallbackTasks.registerTask();
  private final Runnable delegate;

  PropagatedTask(Runnable delegate) {
    this.delegate = delegate;
    if (context == null) {
      IndependentWork.recordStart();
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
    endTask();
  }

  /** Rolls the transaction back, because nothing tells its code that this task never runs. */
  void recordDiscard() {
    if (context != null) {
      context.markRollbackOnly("an executor discarded a task");
    }
    recordRejection();
  }

  @Override
  public void run() {
    try (TransactionScope ignored = TransactionScope.restoreBinding(binding)) {
      delegate.run();
    } finally {
      endTask();
    }
  }

  private void endTask() {
    if (work != null) {
      work.endWork();
    }
    completion.complete(true);
  }
}
