package dev.quorate.client.internal.participant;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the JDK's task of {@code supplyAsync} or {@code runAsync}. It completes the future
 * itself, so it knows whether the caller has got a timeout or a substitute instead of the result.
 */
final class ObservedAsyncTask implements Runnable, CompletableFuture.AsynchronousCompletionTask {
  private final PendingWork work;
  private final CompletableFuture<@Nullable Object> future;
  private final Supplier<?> function;
  private final TimeoutProbe probe;

  /** The calling thread is the consumer of {@code future}. */
  @SuppressWarnings("unchecked") // The value is that of the future's own function.
  ObservedAsyncTask(PendingWork work, CompletableFuture<?> future, Supplier<?> function) {
    this.work = work;
    this.future = (CompletableFuture<@Nullable Object>) future;
    this.function = function;
    probe = work.startProbe(future);
  }

  @Override
  public void run() {
    if (future.isDone()) {
      return;
    }
    Object value;
    try {
      value = function.get();
    } catch (Throwable failure) {
      future.completeExceptionally(
          failure instanceof CompletionException ? failure : new CompletionException(failure));
      return;
    }
    probe.completeFuture(() -> completeFuture(value), work::hasDeliverableWrites);
  }

  private void completeFuture(@Nullable Object value) {
    if (future instanceof PendingWork.ObservedResult) {
      // It takes each call of complete for a substitute, and reports that itself.
      var unused = future.completeAsync(() -> value, Runnable::run);
    } else if (!future.complete(value)) {
      work.recordFailure();
    }
  }
}
