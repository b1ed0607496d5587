package dev.quorate.spring.async;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.TransactionContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A future whose completion belongs to the global transaction that performs it. A value takes
 * effect at the commit, so no dependent stage and no response precedes the decision. A rollback
 * discards the value, and leaves the future to a retry or to {@link #completeExceptionally}.
 *
 * <p>A transaction cannot wait for a future that it has completed, or for a stage of that future:
 * {@code get} and {@code join} then throw {@link IllegalStateException}.
 *
 * @param <T> the type of the value
 */
public final class TransactionalFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  private final CompletionQueue completions;
  private final CompletableFuture<Boolean> completionSignal = new CompletableFuture<>();
  private final AtomicBoolean isSignalRegistered = new AtomicBoolean();

  /** The future of which this is a dependent stage. */
  private final @Nullable TransactionalFuture<?> source;

  public TransactionalFuture() {
    completions = new CompletionQueue();
    source = null;
  }

  private TransactionalFuture(TransactionalFuture<?> source) {
    completions = new CompletionQueue(source.completions);
    this.source = source;
  }

  /**
   * Sets {@code value} when the calling thread's transactions have committed, or now in a local
   * scope. The first completion that takes effect wins.
   *
   * @return false if this future is already complete
   * @throws OutcomeUnknownException if the calling thread has neither a transaction nor a local
   *     scope ({@link TransactionContext#runLocal}), and is not in the handler that created this
   *     future; this future then gets the same exception
   */
  @Override
  public boolean complete(T value) {
    return completions.submitValue(
        isDone(), () -> super.complete(value), super::completeExceptionally);
  }

  /** Sets {@code failure} after any outcome of the calling thread's transactions, or else now. */
  @Override
  public boolean completeExceptionally(Throwable failure) {
    requireNonNull(failure, "failure");
    return !isDone() && completions.submitError(() -> super.completeExceptionally(failure));
  }

  /** The value belongs to the transaction of the thread that calls this method, if it has one. */
  @Override
  public TransactionalFuture<T> completeAsync(Supplier<? extends T> supplier, Executor executor) {
    TransactionContext.wrapExecutor(executor)
        .execute(
            () -> {
              try {
                T value = supplier.get();
                TransactionContext.runLocal(() -> complete(value));
              } catch (RuntimeException | Error failure) {
                completeExceptionally(failure);
              }
            });
    return this;
  }

  /** {@code value} reports nothing about a transaction, so it waits for none. */
  @Override
  public TransactionalFuture<T> completeOnTimeout(T value, long timeout, TimeUnit unit) {
    CompletableFuture<Boolean> timer =
        new CompletableFuture<Boolean>().completeOnTimeout(true, timeout, unit);
    var unusedCompletion = timer.thenRun(() -> super.complete(value));
    var unusedCancellation = whenComplete((result, failure) -> timer.cancel(false));
    return this;
  }

  @Override
  public TransactionalFuture<T> orTimeout(long timeout, TimeUnit unit) {
    return (TransactionalFuture<T>) super.orTimeout(timeout, unit);
  }

  /** Throws {@link UnsupportedOperationException}. */
  @Override
  public void obtrudeValue(T value) {
    throw new UnsupportedOperationException(
        "obtrudeValue cannot wait for a transaction's decision; call complete");
  }

  @Override
  public T join() {
    createWaitEnd().join();
    refuseDeadlock();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    createWaitEnd().get();
    refuseDeadlock();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    createWaitEnd().get(timeout, unit);
    refuseDeadlock();
    return super.get();
  }

  @Override
  public <U extends @Nullable Object> TransactionalFuture<U> newIncompleteFuture() {
    return new TransactionalFuture<>(this);
  }

  @Override
  public <U extends @Nullable Object> TransactionalFuture<U> thenApply(
      Function<? super T, ? extends U> function) {
    return (TransactionalFuture<U>) super.<U>thenApply(function);
  }

  @Override
  public <U extends @Nullable Object> TransactionalFuture<U> thenApplyAsync(
      Function<? super T, ? extends U> function) {
    return (TransactionalFuture<U>) super.<U>thenApplyAsync(function);
  }

  @Override
  public <U extends @Nullable Object> TransactionalFuture<U> thenApplyAsync(
      Function<? super T, ? extends U> function, Executor executor) {
    return (TransactionalFuture<U>) super.<U>thenApplyAsync(function, executor);
  }

  @Override
  public <U extends @Nullable Object> TransactionalFuture<U> handle(
      BiFunction<? super T, Throwable, ? extends U> function) {
    return (TransactionalFuture<U>) super.<U>handle(function);
  }

  @Override
  public TransactionalFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
    return (TransactionalFuture<T>) super.whenComplete(action);
  }

  @Override
  public TransactionalFuture<T> exceptionally(Function<Throwable, ? extends T> function) {
    return (TransactionalFuture<T>) super.exceptionally(function);
  }

  /** Precedes the use of this future as the calling thread's response. */
  void verifyResponse() {
    if (createWaitEnd().isDone()) {
      refuseDeadlock();
    }
  }

  /**
   * The result completes with this future, or once waiting for it is a deadlock. A thread that
   * waited on this future itself could run the stages of other requests in its own transaction.
   */
  private CompletableFuture<?> createWaitEnd() {
    completions.verifyConsumer();
    if (isDone()) {
      return completedFuture(true);
    }
    List<CompletableFuture<?>> ends = new ArrayList<>(List.of(completionSignal));
    for (TransactionalFuture<?> stage = this;
        stage != null && !stage.isDone();
        stage = stage.source) {
      ends.addAll(stage.completions.listDeadlockSignals());
    }
    if (isSignalRegistered.compareAndSet(false, true)) {
      var unused = whenComplete((value, failure) -> completionSignal.complete(true));
    }
    return anyOf(ends.toArray(CompletableFuture<?>[]::new));
  }

  /** Follows the completion of {@link #createWaitEnd}. */
  private void refuseDeadlock() {
    if (!isDone()) {
      throw new IllegalStateException(
          "The calling thread's global transaction has completed this future or its source, which takes effect at the decision, so it cannot wait for it. Wait after the @GlobalTransactional method has returned");
    }
  }
}
