package dev.quorate.spring.internal.transaction;

import dev.quorate.spring.internal.context.DecisionListeners;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;

/**
 * Keeps the value that an initiator gives a plain future among its arguments from other threads
 * until the commit, as a {@code TransactionalFuture} does. The method gets a substitute.
 */
final class ResultArguments {
  private static final class Substitute extends CompletableFuture<@Nullable Object> {
    private final CompletableFuture<@Nullable Object> original;
    private final DecisionListeners transaction;

    Substitute(CompletableFuture<@Nullable Object> original, DecisionListeners transaction) {
      this.original = original;
      this.transaction = transaction;
    }

    void relayResult(@Nullable Object value, @Nullable Throwable failure) {
      var unused = failure == null ? super.complete(value) : super.completeExceptionally(failure);
    }

    /** Covers the completions that bypass {@link #complete}, such as {@link #obtrudeValue}. */
    void forwardResult(@Nullable Object value, @Nullable Throwable failure) {
      if (failure != null) {
        original.completeExceptionally(failure);
      } else {
        forwardAtCommit(value);
      }
    }

    @Override
    public CompletableFuture<@Nullable Object> completeAsync(
        Supplier<? extends @Nullable Object> supplier, Executor executor) {
      return super.completeAsync(
          () -> {
            Object value = supplier.get();
            if (transaction.isDecided()) {
              original.complete(value); // As with complete, which a rollback no longer affects.
            }
            return value;
          },
          executor);
    }

    /** A rollback discards the value, and leaves the original to a retry or to a failure. */
    @Override
    public boolean complete(@Nullable Object value) {
      if (!DecisionListeners.listUndecided().contains(transaction)) {
        return original.complete(value);
      } else if (!super.complete(value)) {
        return false;
      }
      forwardAtCommit(value);
      return true;
    }

    private void forwardAtCommit(@Nullable Object value) {
      transaction.addListener(
          isCommitted -> {
            if (isCommitted) {
              original.complete(value);
            }
          });
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      return !isDone() && original.completeExceptionally(failure);
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      return isDone() ? isCancelled() : original.cancel(mayInterruptIfRunning);
    }
  }

  private ResultArguments() {}

  /** Proceeds with {@code call}, which runs in {@code transaction}. */
  @SuppressWarnings("unchecked") // The substitute passes each value on unchanged.
  static @Nullable Object proceedWithSubstitutes(
      ProxyMethodInvocation call, DecisionListeners transaction) throws Throwable {
    @Nullable Object[] arguments = call.getArguments();
    @Nullable Object[] originals = null;
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index] instanceof CompletableFuture<?> future
          && future.getClass() == CompletableFuture.class
          && !future.isDone()) {
        originals = originals == null ? arguments.clone() : originals;
        Substitute substitute =
            new Substitute((CompletableFuture<@Nullable Object>) future, transaction);
        var unused = future.whenComplete(substitute::relayResult);
        var unusedForwarding = substitute.whenComplete(substitute::forwardResult);
        arguments[index] = substitute;
      }
    }
    try {
      return call.proceed();
    } finally {
      if (originals != null) {
        // The attempts of retry advice share the array.
        System.arraycopy(originals, 0, arguments, 0, arguments.length);
      }
    }
  }
}
