package dev.quorate.spring.internal.transaction;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.transaction.IllegalTransactionStateException;

/** Interprets what a {@code @GlobalTransactional} method returns. */
final class MethodResults {
  private MethodResults() {}

  /** Accepts a completed future, which an {@code @Async} method returns, but no pending work. */
  static boolean isFailedResult(MethodInvocation call, @Nullable Object result)
      throws InterruptedException {
    if (result instanceof Future<?> future && future.isDone()) {
      try {
        future.get();
        return false;
      } catch (ExecutionException failure) {
        return true;
      }
    }
    if (result instanceof Future
        || (result != null
            && ReactiveAdapterRegistry.getSharedInstance().getAdapter(result.getClass()) != null)) {
      throw createRefusal(
          call, "returned an unfinished " + result.getClass().getName() + "; wait for it first");
    }
    return false;
  }

  static IllegalTransactionStateException createRefusal(MethodInvocation call, String problem) {
    return new IllegalTransactionStateException(
        "@GlobalTransactional method %s.%s %s"
            .formatted(
                call.getMethod().getDeclaringClass().getName(),
                call.getMethod().getName(),
                problem));
  }
}
