package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.PendingWork;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A task that records whether its consumer has gone on without its result. It does not extend
 * {@link FutureTask}, whose {@code state} and {@code resultNow} of Java 19 bypass {@link #isDone}.
 */
final class ObservedFutureTask<T extends @Nullable Object>
    implements RunnableFuture<T>, PendingWork.ObservedResult {
  private final FutureTask<T> delegate;
  private final @Nullable PendingWork submitter = findRunningTask();
  private volatile @Nullable Thread runningThread;
  private volatile boolean isAbandoned;
  private volatile boolean hasThrown;

  /** Whether the last {@link #isDone} has returned false, and no result has been read since. */
  private volatile boolean isPollPending;

  /**
   * Reactor's and RxJava's schedulers use the future only for disposal, and cancel it on the task's
   * own thread once the task has delivered its signal.
   */
  private volatile boolean isSelfCancelled;

  ObservedFutureTask(Callable<T> task) {
    delegate =
        new FutureTask<>(task) {
          @Override
          protected void setException(Throwable failure) {
            recordException();
            super.setException(failure);
          }
        };
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned || isPollPending || hasThrown || (isCancelled() && !isSelfCancelled);
  }

  @Override
  public void run() {
    runningThread = Thread.currentThread();
    try {
      delegate.run();
    } finally {
      runningThread = null;
    }
  }

  @Override
  public synchronized boolean cancel(boolean mayInterruptIfRunning) {
    if (!delegate.isDone() && Thread.currentThread().equals(runningThread)) {
      isSelfCancelled = true;
    }
    return delegate.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean isCancelled() {
    return delegate.isCancelled();
  }

  @Override
  public boolean isDone() {
    boolean isDone = delegate.isDone();
    isPollPending = !isDone;
    return isDone;
  }

  /** A completion service hides this task from the executor, in a future that always succeeds. */
  private void recordException() {
    hasThrown = true;
    PendingWork work = findRunningTask();
    // A task that leaves the transaction starts in the scope of its submitter.
    if (work != null && !work.equals(submitter)) {
      work.recordFailure();
    }
  }

  @Override
  public boolean observesAllWaits() {
    return true;
  }

  @Override
  public boolean isDelivered() {
    return delegate.isDone() && !isAbandoned();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return recordDelivery(delegate.get());
    } catch (InterruptedException | CancellationException earlyEnd) {
      isAbandoned = true;
      throw earlyEnd;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return recordDelivery(delegate.get(timeout, unit));
    } catch (InterruptedException | TimeoutException | CancellationException earlyEnd) {
      isAbandoned = true;
      throw earlyEnd;
    }
  }

  @Override
  public String toString() {
    return delegate.toString();
  }

  private T recordDelivery(T value) {
    isAbandoned = false;
    isPollPending = false;
    return value;
  }

  private static @Nullable PendingWork findRunningTask() {
    TransactionContext context = TransactionContext.getCurrent();
    return context == null ? null : context.findRunningTask();
  }
}
