package dev.quorate.spring.internal.context;

import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.client.internal.participant.TimeoutProbe;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The future of a call or a task. It records when a consumer gets anything but the result, from
 * this future or from any of its dependent stages.
 *
 * @param <T> the type of the result
 */
public final class ObservedFuture<T extends @Nullable Object> extends CompletableFuture<T>
    implements PendingWork.ObservedResult {
  /** What a future shares with its stages. */
  private static final class Consumption {
    final Runnable timeoutListener;

    /** Whether a stage has a substitute for the result, or a consumer has got an exception. */
    volatile boolean isLost;

    /** Whether the last wait has ended early. A consumer that polls gets the result later. */
    volatile boolean hasTimedOut;

    volatile boolean isDelivered;

    Consumption(Runnable timeoutListener) {
      this.timeoutListener = timeoutListener;
    }
  }

  private final Consumption consumption;
  private final @Nullable Future<?> source;

  /** Creates a future for {@link #completeAsync}. */
  public ObservedFuture() {
    this(new Consumption(() -> {}), null);
  }

  private ObservedFuture(Consumption consumption, @Nullable Future<?> source) {
    this.consumption = consumption;
    this.source = source;
  }

  /**
   * Returns a future that completes like {@code source}, the result of {@code call}, and passes its
   * cancellation on. If a consumer stops waiting for it, {@code call} counts as a write.
   */
  public static <T extends @Nullable Object> ObservedFuture<T> observeFuture(
      CompletableFuture<T> source, PendingWork call) {
    ObservedFuture<T> observed = new ObservedFuture<>(new Consumption(call::recordWrite), source);
    TimeoutProbe probe = call.startProbe(observed);
    var unused =
        source.whenComplete(
            (value, failure) -> probe.completeFuture(() -> observed.relayResult(value, failure)));
    return observed;
  }

  @Override
  public boolean isAbandoned() {
    return consumption.isLost || consumption.hasTimedOut;
  }

  @Override
  public boolean observesAllWaits() {
    return false;
  }

  @Override
  public boolean isDelivered() {
    return consumption.isDelivered && !isAbandoned();
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    return new ObservedFuture<>(consumption, null);
  }

  /** {@link #completeOnTimeout} calls it. */
  @Override
  public boolean complete(T value) {
    recordSubstitute();
    return super.complete(value);
  }

  /** {@link #orTimeout} calls it. */
  @Override
  public boolean completeExceptionally(Throwable failure) {
    recordSubstitute();
    return super.completeExceptionally(failure);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    recordSubstitute();
    boolean isCancelled = super.cancel(mayInterruptIfRunning);
    if (isCancelled && source != null) {
      source.cancel(mayInterruptIfRunning);
    }
    return isCancelled;
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return recordDelivery(super.get());
    } catch (InterruptedException interruption) {
      recordTimeout();
      throw interruption;
    } catch (ExecutionException | CancellationException failure) {
      consumption.isLost = true;
      throw failure;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return recordDelivery(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException earlyEnd) {
      recordTimeout();
      throw earlyEnd;
    } catch (ExecutionException | CancellationException failure) {
      consumption.isLost = true;
      throw failure;
    }
  }

  @Override
  public T join() {
    try {
      return recordDelivery(super.join());
    } catch (CompletionException | CancellationException failure) {
      consumption.isLost = true;
      throw failure;
    }
  }

  @Override
  public T getNow(T valueIfAbsent) {
    if (isDone()) {
      return join();
    }
    recordTimeout();
    return valueIfAbsent;
  }

  private void relayResult(T value, @Nullable Throwable failure) {
    var unused = failure == null ? super.complete(value) : super.completeExceptionally(failure);
  }

  /** Precedes the completion, which wakes the consumer. */
  private void recordSubstitute() {
    if (!isDone()) {
      consumption.isLost = true;
      consumption.timeoutListener.run();
    }
  }

  private void recordTimeout() {
    consumption.hasTimedOut = true;
    consumption.timeoutListener.run();
  }

  private T recordDelivery(T value) {
    consumption.hasTimedOut = false;
    consumption.isDelivered = true;
    return value;
  }
}
