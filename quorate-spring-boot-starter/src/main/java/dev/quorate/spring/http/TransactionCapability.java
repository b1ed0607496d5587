package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.GuardedTask;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import dev.quorate.spring.internal.remote.TransactionHeaders;
import feign.AsyncClient;
import feign.Capability;
import feign.Client;
import feign.InvocationHandlerFactory;
import feign.InvocationHandlerFactory.MethodHandler;
import feign.Request;
import feign.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.net.URI;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;
import org.springframework.util.ReflectionUtils;

/**
 * Propagates the calling thread's global transaction through a Feign client. It is the innermost
 * capability, so that a cache hit does not count as a call.
 */
@Order(Ordered.HIGHEST_PRECEDENCE)
public final class TransactionCapability implements Capability {
  private static final ThreadLocal<BoundHandler> RUNNING_HANDLER = new ThreadLocal<>();

  private final Supplier<ParticipantHosts> hosts;

  /** Creates a capability that sends the transaction to {@code quorate.participant-hosts}. */
  public TransactionCapability() {
    this(() -> ParticipantHosts.OF_CONTEXT);
  }

  TransactionCapability(Supplier<ParticipantHosts> hosts) {
    this.hosts = hosts;
  }

  @Override
  public Client enrich(Client client) {
    ParticipantHosts participants = hosts.get();
    return (request, options) -> {
      try (RemoteCall call = beginCall(participants, request)) {
        if (call == null) {
          return client.execute(removeForwardedHeaders(participants, request), options);
        }
        Response response = client.execute(addHeader(request, call), disableRedirects(options));
        recordResponse(call, response);
        return observeBody(request, response, call);
      }
    };
  }

  @Override
  public AsyncClient<Object> enrich(AsyncClient<Object> client) {
    ParticipantHosts participants = hosts.get();
    return (request, options, requestContext) -> {
      RemoteCall call = beginCall(participants, request);
      return call == null
          ? client.execute(removeForwardedHeaders(participants, request), options, requestContext)
          : call.sendAsync(
              () ->
                  client.execute(
                      addHeader(request, call), disableRedirects(options), requestContext),
              response -> {
                recordResponse(call, response);
                return observeBody(request, response, call);
              });
    };
  }

  /**
   * A circuit breaker makes the call on a thread of its own, and runs the fallback if it rejects or
   * abandons the call. That is a call without a response.
   */
  @Override
  public InvocationHandlerFactory enrich(InvocationHandlerFactory factory) {
    return (target, methodHandlers) -> {
      InvocationHandler plainHandler = factory.create(target, methodHandlers);
      return (proxy, method, arguments) -> {
        TransactionContext context = TransactionContext.getCurrent();
        MethodHandler methodHandler = methodHandlers.get(method);
        if (methodHandler == null
            || (context == null && !TransactionContext.isInUnscopedCoroutine())) {
          return ReflectionUtils.isEqualsMethod(method)
              ? isSameObject(proxy, arguments[0])
              : plainHandler.invoke(proxy, method, arguments);
        }
        BoundHandler boundHandler = new BoundHandler(methodHandler, method.isDefault());
        Map<Method, MethodHandler> boundHandlers = Map.of(method, boundHandler);
        try {
          InvocationHandler handler = factory.create(target, boundHandlers);
          return boundHandler.task.callBreaker(() -> handler.invoke(proxy, method, arguments));
        } finally {
          if (context != null
              && (boundHandler.hasFailedBeforeClient || boundHandler.task.isResultLost())
              && hosts.get().isParticipant(context, findAuthority(target.url(), arguments))) {
            context.markRollbackOnly(
                "a circuit breaker or an interceptor rejected or abandoned a call");
          }
        }
      };
    };
  }

  /** Feign's own comparison recognizes only its own invocation handlers. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameObject(Object proxy, Object other) {
    return proxy == other;
  }

  private static @Nullable RemoteCall beginCall(ParticipantHosts participants, Request request) {
    BoundHandler handler = RUNNING_HANDLER.get();
    if (handler != null) {
      handler.hasReachedClient = true;
    }
    TransactionContext context = TransactionContext.getCurrent();
    RemoteCall call =
        context == null && !TransactionContext.isInUnscopedCoroutine()
            ? null
            : participants.beginCall(context, getAuthority(request.url()));
    if (handler != null) {
      handler.lastCall = call;
    }
    return call;
  }

  /** An absolute {@code URI} among the {@code arguments} replaces {@code targetUrl}. */
  private static @Nullable String findAuthority(String targetUrl, Object @Nullable [] arguments) {
    for (Object argument : arguments == null ? new Object[0] : arguments) {
      if (argument instanceof URI uri && uri.isAbsolute()) {
        return ParticipantHosts.getAuthority(uri);
      }
    }
    return getAuthority(targetUrl);
  }

  private static @Nullable String getAuthority(String url) {
    return ParticipantHosts.getAuthority(URI.create(url));
  }

  private static Request.Options disableRedirects(Request.Options options) {
    return new Request.Options(
        options.connectTimeout(),
        options.connectTimeoutUnit(),
        options.readTimeout(),
        options.readTimeoutUnit(),
        /* followRedirects= */ false);
  }

  private static Request addHeader(Request request, RemoteCall call) {
    Map<String, Collection<String>> headers = copyOtherHeaders(request);
    call.addHttpHeaders(
        request.httpMethod().name(),
        URI.create(request.url()),
        (name, value) -> headers.put(name, List.of(value)));
    return replaceHeaders(request, headers);
  }

  private static Request removeForwardedHeaders(ParticipantHosts participants, Request request) {
    if (request.headers().keySet().stream()
            .noneMatch(TransactionContext.TRANSACTION_ID_HEADER::equalsIgnoreCase)
        || participants.acceptsHeader(getAuthority(request.url()))) {
      return request;
    }
    return replaceHeaders(request, copyOtherHeaders(request));
  }

  private static Map<String, Collection<String>> copyOtherHeaders(Request request) {
    Map<String, Collection<String>> headers = new LinkedHashMap<>(request.headers());
    headers.keySet().removeIf(TransactionHeaders::isHeaderName);
    return headers;
  }

  private static Request replaceHeaders(Request request, Map<String, Collection<String>> headers) {
    return Request.create(
        request.httpMethod(),
        request.url(),
        headers,
        request.body(),
        request.charset(),
        request.requestTemplate());
  }

  private static Response observeBody(Request request, Response response, RemoteCall call) {
    long minByteCount =
        ObservedBodies.computeMinByteCount(
            request.httpMethod().name(), response.status(), name -> findHeader(response, name));
    Response.Body body = response.body();
    try {
      return body == null || body.isRepeatable()
          ? response
          : response.toBuilder()
              .body(
                  ObservedBodies.observeStream(
                      body.asInputStream(), new AtomicLong(minByteCount), call),
                  body.length())
              .build();
    } catch (IOException failure) {
      call.recordBodyFailure();
      throw new UncheckedIOException(failure);
    }
  }

  private static void recordResponse(RemoteCall call, Response response) {
    call.recordHttpResponse(response.status(), name -> findHeader(response, name));
  }

  private static @Nullable String findHeader(Response response, String name) {
    return response.headers().getOrDefault(name, List.of()).stream().findFirst().orElse(null);
  }

  /** Runs one method call in its caller's transaction, on any thread. */
  private static final class BoundHandler implements MethodHandler {

    private final GuardedTask task = new GuardedTask();
    private final MethodHandler delegate;
    private final boolean isDefaultMethod;
    private boolean hasReachedClient;

    private @Nullable RemoteCall lastCall;

    /** Whether the method has thrown, and no {@link RemoteCall} has judged that failure. */
    private volatile boolean hasFailedBeforeClient;

    BoundHandler(MethodHandler delegate, boolean isDefaultMethod) {

      this.delegate = delegate;
      this.isDefaultMethod = isDefaultMethod;
    }

    @Override
    public @Nullable Object invoke(Object[] arguments) throws Throwable {
      BoundHandler outerHandler = RUNNING_HANDLER.get();
      RUNNING_HANDLER.set(this);
      try {
        Object result =
            task.<@Nullable Object, Throwable>runAttempt(() -> delegate.invoke(arguments));
        hasFailedBeforeClient = false;
        return lastCall != null && result instanceof CompletableFuture<?> future
            ? lastCall.observeResult(future)
            : result;
      } catch (Throwable failure) {
        hasFailedBeforeClient = !hasReachedClient && !isDefaultMethod;
        if (lastCall != null) {
          lastCall.recordCallerFailure();
        }
        throw failure;
      } finally {
        RUNNING_HANDLER.set(outerHandler);
      }
    }
  }
}
