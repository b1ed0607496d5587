package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.EarlyResults;
import jakarta.servlet.ServletRequest;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.context.request.async.DeferredResultProcessingInterceptor;
import org.springframework.web.context.request.async.WebAsyncUtils;

/**
 * Spring MVC dispatches a {@code DeferredResult} that is already set on the handler's thread, where
 * the transaction that has set it is not bound. This makes {@code response} wait for that one.
 */
final class EarlyResultInterceptor implements DeferredResultProcessingInterceptor, AutoCloseable {
  private final InitiatorResponse response;
  private volatile @Nullable Thread handlerThread = Thread.currentThread();

  private EarlyResultInterceptor(InitiatorResponse response) {
    this.response = response;
  }

  /** The interceptor must be closed when the calling thread leaves {@code request}. */
  static EarlyResultInterceptor registerInterceptor(
      ServletRequest request, InitiatorResponse response) {
    EarlyResultInterceptor interceptor = new EarlyResultInterceptor(response);
    WebAsyncUtils.getAsyncManager(request)
        .registerDeferredResultInterceptor(EarlyResultInterceptor.class, interceptor);
    return interceptor;
  }

  @Override
  public <T> void postProcess(
      NativeWebRequest request, DeferredResult<T> result, @Nullable Object value) {
    // On another thread, an inner transaction can roll back although the outermost one commits.
    if (Thread.currentThread().equals(handlerThread) || TransactionContext.getCurrent() != null) {
      response.setResultValidity(EarlyResults.findValidity(result));
    }
  }

  @Override
  public void close() {
    handlerThread = null;
  }
}
