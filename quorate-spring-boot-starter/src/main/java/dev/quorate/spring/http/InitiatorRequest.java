package dev.quorate.spring.http;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/** A request without a transaction. Its asynchronous end waits for one that the service began. */
final class InitiatorRequest extends HttpServletRequestWrapper {
  private final InitiatorResponse response;
  private volatile boolean hasStartedAsync;

  InitiatorRequest(HttpServletRequest request, InitiatorResponse response) {
    super(request);
    this.response = response;
  }

  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest asyncRequest, ServletResponse asyncResponse) {
    hasStartedAsync = true;
    return wrapContext(super.startAsync(asyncRequest, asyncResponse));
  }

  /** Unlike {@link #isAsyncStarted}, it stays true after a dispatch. */
  boolean hasStartedAsync() {
    return hasStartedAsync;
  }

  /** Without a context, Spring's mock request returns null where a container throws. */
  @Override
  public @Nullable AsyncContext getAsyncContext() {
    AsyncContext context = super.getAsyncContext();
    return context == null ? null : wrapContext(context);
  }

  @SuppressWarnings("ReferenceEquality")
  private AsyncContext wrapContext(AsyncContext context) {
    return (AsyncContext)
        Proxy.newProxyInstance(
            AsyncContext.class.getClassLoader(),
            new Class<?>[] {AsyncContext.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("complete") || method.getName().equals("dispatch")) {
                response.endAfterDecision(
                    context, () -> ReflectionUtils.invokeMethod(method, context, arguments));
                return null;
              } else if (ReflectionUtils.isEqualsMethod(method)) {
                return proxy == arguments[0] || context.equals(arguments[0]);
              }
              return AopUtils.invokeJoinpointUsingReflection(context, method, arguments);
            });
  }
}
