package dev.quorate.junit;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Proxies of a client and its transactions, which apply the queued {@link CommitFailure}s. */
final class FailingCommits {
  private final Queue<CommitFailure> failures = new ConcurrentLinkedQueue<>();

  Queue<CommitFailure> getFailures() {
    return failures;
  }

  QuorateClient wrapClient(QuorateClient client) {
    return createProxy(
        QuorateClient.class,
        (proxy, method, arguments) -> {
          Object result = invokeMethod(client, proxy, method, arguments);
          return method.getName().startsWith("begin")
                  && result instanceof CompletableFuture<?> begin
              ? begin.thenApply(this::wrapTransaction)
              : wrapTransaction(result);
        });
  }

  private @Nullable Object wrapTransaction(@Nullable Object result) {
    if (!(result instanceof GlobalTransaction transaction)) {
      return result;
    }
    return createProxy(
        GlobalTransaction.class,
        (proxy, method, arguments) -> {
          CommitFailure failure = method.getName().startsWith("commit") ? failures.poll() : null;
          if (failure == CommitFailure.ROLLBACK || failure == CommitFailure.UNKNOWN_ROLLBACK) {
            transaction.getContext().markRollbackOnly("a failure that the test has injected");
          }
          if (failure == null || failure == CommitFailure.ROLLBACK) {
            return invokeMethod(transaction, proxy, method, arguments);
          } else if (method.getName().equals("commitAsync")) {
            return transaction
                .commitAsync()
                .handle(
                    (ignored, cause) -> {
                      throw createUnknownOutcome(transaction, failure, cause);
                    });
          }
          try {
            transaction.commit();
          } catch (QuorateException cause) {
            throw createUnknownOutcome(transaction, failure, cause);
          }
          throw createUnknownOutcome(transaction, failure, null);
        });
  }

  private static RuntimeException createUnknownOutcome(
      GlobalTransaction transaction, CommitFailure failure, @Nullable Throwable cause) {
    return failure == CommitFailure.UNKNOWN_COMMIT
            && cause != null
            && !transaction.hasInvisibleWrites()
        ? new IllegalStateException("The transaction of UNKNOWN_COMMIT did not commit", cause)
        : new OutcomeUnknownException(
            transaction.getId(),
            new QuorateException(ErrorCode.UNAVAILABLE, "The test has injected " + failure));
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @SuppressWarnings("ReferenceEquality") // It implements equals.
  private static @Nullable Object invokeMethod(
      Object target, Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
    try {
      if (method.getName().equals("equals")) {
        return proxy == requireNonNull(arguments)[0];
      }
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      throw requireNonNull(failure.getCause());
    }
  }
}
