package dev.quorate.spring.http;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.TransactionScope;
import jakarta.servlet.ServletRequest;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.async.CallableProcessingInterceptor;
import org.springframework.web.context.request.async.WebAsyncUtils;

/** Runs the {@code Callable} of one request in its handler's transaction, on any executor. */
final class CallablePropagation implements CallableProcessingInterceptor {
  private volatile @Nullable Supplier<TransactionContext.Scope> binding;
  private volatile @Nullable TransactionScope scope;

  private CallablePropagation() {}

  static void registerInterceptor(ServletRequest request) {
    WebAsyncUtils.getAsyncManager(request)
        .registerCallableInterceptor(CallablePropagation.class, new CallablePropagation());
  }

  @Override
  public <T> void beforeConcurrentHandling(NativeWebRequest request, Callable<T> task) {
    binding = TransactionContext.captureBinding();
  }

  @Override
  public <T> void preProcess(NativeWebRequest request, Callable<T> task) {
    scope = TransactionScope.restoreBinding(requireNonNull(binding));
  }

  @Override
  public <T> void postProcess(NativeWebRequest request, Callable<T> task, @Nullable Object result) {
    requireNonNull(scope).close();
  }
}
