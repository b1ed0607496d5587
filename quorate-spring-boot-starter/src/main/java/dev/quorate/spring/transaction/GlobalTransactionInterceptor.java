package dev.quorate.spring.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.GlobalTransactional;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.MethodClassKey;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Begins, joins or hides a global transaction around a method call. */
final class GlobalTransactionInterceptor implements MethodInterceptor {
  private final Supplier<QuorateClient> client;
  private final Supplier<Duration> defaultTimeout;
  private final Map<MethodClassKey, GlobalTransactional> annotations = new ConcurrentHashMap<>();

  GlobalTransactionInterceptor(Supplier<QuorateClient> client, Supplier<Duration> defaultTimeout) {
    this.client = client;
    this.defaultTimeout = defaultTimeout;
  }

  @Override
  public @Nullable Object invoke(MethodInvocation call) throws Throwable {
    GlobalTransactional annotation = getAnnotation(call);
    TransactionContext current = TransactionContext.getCurrent();
    return switch (annotation.propagation()) {
      case REQUIRED -> current == null ? runInNew(call, annotation) : runInCurrent(call, current);
      case REQUIRES_NEW -> runInNew(call, annotation);
      case NOT_SUPPORTED -> runOutside(call);
      case MANDATORY -> {
        if (current == null) {
          throw createRefusal(call, "needs a global transaction, and its caller has none");
        }
        yield runInCurrent(call, current);
      }
    };
  }

  private GlobalTransactional getAnnotation(MethodInvocation call) {
    Class<?> targetClass = AopUtils.getTargetClass(requireNonNull(call.getThis()));
    return annotations.computeIfAbsent(
        new MethodClassKey(call.getMethod(), targetClass),
        key ->
            requireNonNull(GlobalTransactionAdvisor.findAnnotation(call.getMethod(), targetClass)));
  }

  private @Nullable Object runInNew(MethodInvocation call, GlobalTransactional annotation)
      throws Throwable {
    if (TransactionSynchronizationManager.isActualTransactionActive()) {
      throw createRefusal(
          call,
          "cannot begin a global transaction inside a local one, which would commit after the"
              + " global decision. Put @GlobalTransactional on the outermost @Transactional method");
    }
    Duration timeout =
        annotation.timeoutMs() == 0
            ? defaultTimeout.get()
            : Duration.ofMillis(annotation.timeoutMs());
    try (GlobalTransaction transaction = client.get().begin(timeout)) {
      Object result = call.proceed();
      if (!isFailedResult(call, result)) {
        transaction.commit();
      }
      return result;
    }
  }

  private @Nullable Object runInCurrent(MethodInvocation call, TransactionContext context)
      throws Throwable {
    boolean isFailed = true;
    try {
      Object result = call.proceed();
      isFailed = isFailedResult(call, result);
      return result;
    } finally {
      if (isFailed) {
        ParticipantFailures.abortTransaction(client.get(), context);
      }
    }
  }

  private static @Nullable Object runOutside(MethodInvocation call) throws Throwable {
    try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
      return call.proceed();
    }
  }

  /** Accepts a completed future, which an {@code @Async} method returns, but no pending work. */
  private static boolean isFailedResult(MethodInvocation call, @Nullable Object result)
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

  private static IllegalTransactionStateException createRefusal(
      MethodInvocation call, String problem) {
    return new IllegalTransactionStateException(
        "@GlobalTransactional method %s.%s %s"
            .formatted(
                call.getMethod().getDeclaringClass().getName(),
                call.getMethod().getName(),
                problem));
  }
}
