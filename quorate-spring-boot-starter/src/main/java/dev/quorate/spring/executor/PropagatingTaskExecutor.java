package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.ObservedFuture;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RunnableFuture;
import java.util.function.UnaryOperator;
import org.springframework.core.task.AsyncTaskExecutor;

/**
 * Passes each task through {@code propagation} to the same method of {@code delegate}, which an
 * application may have overridden.
 */
record PropagatingTaskExecutor(AsyncTaskExecutor delegate, UnaryOperator<Executor> propagation)
    implements AsyncTaskExecutor {
  @Override
  public void execute(Runnable task) {
    propagation.apply(delegate).execute(task);
  }

  /** The future is inside the propagated task, which therefore also ends after a cancellation. */
  @Override
  public <T> Future<T> submit(Callable<T> task) {
    RunnableFuture<T> future = new ObservedFutureTask<>(task);
    propagation
        .apply(
            propagated -> {
              var unused = delegate.submit(Executors.callable(propagated));
            })
        .execute(future);
    return future;
  }

  /** As with Spring's own, the future's stages get the task's exception without a wrapper. */
  @Override
  public <T> CompletableFuture<T> submitCompletable(Callable<T> task) {
    if (TransactionContext.getCurrent() == null) {
      return AsyncTaskExecutor.super.submitCompletable(task);
    }
    CompletableFuture<T> future = new ObservedFuture<>();
    return future.completeAsync(
        () -> {
          try {
            return task.call();
          } catch (Exception failure) {
            future.completeExceptionally(failure);
            throw new CompletionException(failure);
          }
        },
        this);
  }
}
