package dev.quorate.spring.internal.transaction;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.http.HttpEntity;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.util.ClassUtils;
import org.springframework.web.context.request.async.WebAsyncTask;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** Interprets what a {@code @GlobalTransactional} method returns. */
final class MethodResults {
  private static final boolean IS_WEB_MVC_PRESENT =
      ClassUtils.isPresent(
          "org.springframework.web.servlet.DispatcherServlet",
          MethodResults.class.getClassLoader());

  private MethodResults() {}

  /** Refuses an initiator's {@code result} if Spring MVC would run it after the commit. */
  static void refuseDeferredWork(MethodInvocation call, @Nullable Object result) {
    if (!IS_WEB_MVC_PRESENT) {
      return;
    }
    Object value = result instanceof HttpEntity<?> entity ? entity.getBody() : result;
    if (value instanceof Callable
        || value instanceof WebAsyncTask
        || value instanceof StreamingResponseBody
        || (value != null
            && !(value instanceof Future)
            && result instanceof HttpEntity
            && ReactiveAdapterRegistry.getSharedInstance().getAdapter(value.getClass()) != null)) {
      throw createRefusal(
          call,
          "returned a "
              + value.getClass().getName()
              + ", which would run after the commit; begin the transaction inside it");
    }
  }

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
