package dev.quorate.spring.executor;

import dev.quorate.client.internal.participant.PendingWork;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A task that records whether the last wait for its result has ended early. */
final class ObservedFutureTask<T extends @Nullable Object> extends FutureTask<T>
    implements PendingWork.ObservedResult {
  private volatile boolean isAbandoned;

  ObservedFutureTask(Callable<T> task) {
    super(task);
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned;
  }

  @Override
  public boolean observesAllWaits() {
    return true;
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return recordDelivery(super.get());
    } catch (InterruptedException interruption) {
      isAbandoned = true;
      throw interruption;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return recordDelivery(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException earlyEnd) {
      isAbandoned = true;
      throw earlyEnd;
    }
  }

  private T recordDelivery(T value) {
    isAbandoned = false;
    return value;
  }
}
