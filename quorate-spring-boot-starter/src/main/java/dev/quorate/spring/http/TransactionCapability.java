package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import feign.AsyncClient;
import feign.Capability;
import feign.Client;
import feign.InvocationHandlerFactory;
import feign.InvocationHandlerFactory.MethodHandler;
import feign.Request;
import feign.Response;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.net.URI;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Supplier<ParticipantHosts> hosts;

  /** Creates a capability that sends the transaction to every host. */
  public TransactionCapability() {
    this(() -> ParticipantHosts.ALL);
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
          return client.execute(request, options);
        }
        Response response = client.execute(addHeader(request, call), options);
        recordResponse(call, response);
        return response;
      }
    };
  }

  @Override
  public AsyncClient<Object> enrich(AsyncClient<Object> client) {
    ParticipantHosts participants = hosts.get();
    return (request, options, requestContext) -> {
      RemoteCall call = beginCall(participants, request);
      return call == null
          ? client.execute(request, options, requestContext)
          : call.sendAsync(
              () -> client.execute(addHeader(request, call), options, requestContext),
              TransactionCapability::recordResponse);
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
        if (context == null || methodHandler == null) {
          return ReflectionUtils.isEqualsMethod(method)
              ? isSameObject(proxy, arguments[0])
              : plainHandler.invoke(proxy, method, arguments);
        }
        BoundHandler boundHandler = new BoundHandler(context, methodHandler);
        Map<Method, MethodHandler> boundHandlers = Map.of(method, boundHandler);
        try {
          return factory.create(target, boundHandlers).invoke(proxy, method, arguments);
        } finally {
          if (!boundHandler.isFinished
              && hosts.get().isParticipant(context, getAuthority(target.url()))) {
            context.markRollbackOnly("a circuit breaker rejected or abandoned a call");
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
    TransactionContext context = TransactionContext.getCurrent();
    return context == null ? null : participants.beginCall(context, getAuthority(request.url()));
  }

  private static @Nullable String getAuthority(String url) {
    return URI.create(url).getRawAuthority();
  }

  private static Request addHeader(Request request, RemoteCall call) {
    Map<String, Collection<String>> headers = new LinkedHashMap<>(request.headers());
    headers.put(TransactionContext.TRANSACTION_ID_HEADER, List.of(call.getHeaderValue()));
    return Request.create(
        request.httpMethod(),
        request.url(),
        headers,
        request.body(),
        request.charset(),
        request.requestTemplate());
  }

  private static void recordResponse(RemoteCall call, Response response) {
    call.recordResponse(
        response.status(), response.headers().containsKey(TransactionContext.ROLLBACK_ONLY_HEADER));
  }

  /** Runs one method call in its caller's transaction, on any thread. */
  private static final class BoundHandler implements MethodHandler {
    private final TransactionContext context;
    private final MethodHandler delegate;
    private volatile boolean isFinished;

    BoundHandler(TransactionContext context, MethodHandler delegate) {
      this.context = context;
      this.delegate = delegate;
    }

    @Override
    public Object invoke(Object[] arguments) throws Throwable {
      try (TransactionScope ignored = TransactionScope.bindContext(context)) {
        return delegate.invoke(arguments);
      } finally {
        isFinished = true;
      }
    }
  }
}
