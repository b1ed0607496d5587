package dev.quorate.spring.http;

import dev.quorate.spring.executor.ExecutorPostProcessor;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/** Sends the response of an asynchronous request that ends without another dispatch. */
final class ParticipantRequest extends HttpServletRequestWrapper implements AsyncListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParticipantRequest.class);

  private final ParticipantResponse response;
  private volatile boolean hasFailed;

  ParticipantRequest(HttpServletRequest request, ParticipantResponse response) {
    super(request);
    this.response = response;
  }

  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest asyncRequest, ServletResponse asyncResponse) {
    AsyncContext context = super.startAsync(asyncRequest, asyncResponse);
    response.setAsynchronous(true);
    context.addListener(this);
    return wrapContext(context);
  }

  /** Without a context, Spring's mock request returns null where a container throws. */
  @Override
  public @Nullable AsyncContext getAsyncContext() {
    AsyncContext context = super.getAsyncContext();
    return context == null ? null : wrapContext(context);
  }

  @Override
  public void onTimeout(AsyncEvent event) {
    failRequest("an asynchronous request timed out");
  }

  @Override
  public void onError(AsyncEvent event) {
    failRequest("an asynchronous request failed");
  }

  @Override
  public void onStartAsync(AsyncEvent event) {}

  @Override
  public void onComplete(AsyncEvent event) {}

  private void failRequest(String reason) {
    hasFailed = true;
    response.failResponse(HttpServletResponse.SC_INTERNAL_SERVER_ERROR, reason);
  }

  @SuppressWarnings("ReferenceEquality")
  private AsyncContext wrapContext(AsyncContext context) {
    return (AsyncContext)
        Proxy.newProxyInstance(
            AsyncContext.class.getClassLoader(),
            new Class<?>[] {AsyncContext.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("start")) {
                ExecutorPostProcessor.wrapExecutor(context::start).execute((Runnable) arguments[0]);
              } else if (method.getName().equals("complete") && !hasFailed) {
                response.getCall().runAfterPendingWork(() -> completeRequest(context));
              } else if (ReflectionUtils.isEqualsMethod(method)) {
                return proxy == arguments[0];
              } else {
                return AopUtils.invokeJoinpointUsingReflection(context, method, arguments);
              }
              return null;
            });
  }

  private void completeRequest(AsyncContext context) {
    // After a failure, the container may have reused the response for another request.
    if (hasFailed) {
      return;
    }
    try {
      response.sendResponse();
    } catch (IOException disconnection) {
      LOGGER.debug("Sending an asynchronous response failed", disconnection);
    } finally {
      context.complete();
    }
  }
}
