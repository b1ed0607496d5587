package dev.quorate.spring.http;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.springframework.core.MethodParameter;
import org.springframework.web.context.request.NativeWebRequest;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.method.support.AsyncHandlerMethodReturnValueHandler;
import org.springframework.web.method.support.ModelAndViewContainer;

/**
 * Spring MVC copies a returned future into a {@code DeferredResult} of its own. This handler sees
 * each return value while Spring selects the handler for it, and is never selected.
 */
final class ReturnedFutureObserver implements AsyncHandlerMethodReturnValueHandler {
  @Override
  public boolean isAsyncReturnValue(@Nullable Object value, MethodParameter returnType) {
    if (value instanceof CompletableFuture<?> future
        && RequestContextHolder.getRequestAttributes()
            instanceof ServletRequestAttributes attributes) {
      EarlyResultInterceptor.recordReturnedFuture(attributes.getRequest(), future);
    }
    return false;
  }

  @Override
  public boolean supportsReturnType(MethodParameter returnType) {
    return false;
  }

  @Override
  public void handleReturnValue(
      @Nullable Object value,
      MethodParameter returnType,
      ModelAndViewContainer container,
      NativeWebRequest request) {
    throw new UnsupportedOperationException("supportsReturnType is false for " + returnType);
  }
}
