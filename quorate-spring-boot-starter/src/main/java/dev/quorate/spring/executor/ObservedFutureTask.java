package dev.quorate.spring.executor;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.PendingWork;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A task that records whether its consumer has gone on without its result. */
final class ObservedFutureTask<T extends @Nullable Object> extends FutureTask<T>
    implements PendingWork.ObservedResult {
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
    super(task);
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned || isPollPending || hasThrown || (isCancelled() && !isSelfCancelled);
  }

  @Override
  public void run() {
    runningThread = Thread.currentThread();
    try {
      super.run();
    } finally {
      runningThread = null;
    }
  }

  @Override
  public synchronized boolean cancel(boolean mayInterruptIfRunning) {
    if (!super.isDone() && Thread.currentThread().equals(runningThread)) {
      isSelfCancelled = true;
    }
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean isDone() {
    boolean isDone = super.isDone();
    isPollPending = !isDone;
    return isDone;
  }

  /** A completion service hides this task from the executor, in a future that always succeeds. */
  @Override
  protected void setException(Throwable failure) {
    hasThrown = true;
    PendingWork work = findRunningTask();
    // A task that leaves the transaction starts in the scope of its submitter.
    if (work != null && !work.equals(submitter)) {
      work.recordFailure();
    }
    super.setException(failure);
  }

  @Override
  public boolean observesAllWaits() {
    return true;
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return recordDelivery(super.get());
    } catch (InterruptedException | CancellationException earlyEnd) {
      isAbandoned = true;
      throw earlyEnd;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return recordDelivery(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException | CancellationException earlyEnd) {
      isAbandoned = true;
      throw earlyEnd;
    }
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
