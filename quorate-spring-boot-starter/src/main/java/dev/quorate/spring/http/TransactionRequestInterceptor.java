package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.InterfaceProxies;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import dev.quorate.spring.internal.remote.TransactionHeaders;
import io.micrometer.observation.ObservationRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.springframework.core.Ordered;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/** Propagates the calling thread's global transaction through a RestClient or a RestTemplate. */
public final class TransactionRequestInterceptor implements ClientHttpRequestInterceptor, Ordered {
  private static final ClientHttpRequestInterceptor RESPONSE_OBSERVER =
      TransactionRequestInterceptor::observeResponse;

  /** The request of the call that this thread is sending. */
  private static final ThreadLocal<@Nullable HttpRequest> ACTIVE_REQUEST = new ThreadLocal<>();

  private final ParticipantHosts hosts;

  /** Creates an interceptor that sends the transaction to {@code quorate.participant-hosts}. */
  public TransactionRequestInterceptor() {
    this(ParticipantHosts.OF_CONTEXT);
  }

  TransactionRequestInterceptor(ParticipantHosts hosts) {
    this.hosts = hosts;
  }

  /** Adds an interceptor to {@code builder}, unless it has one. */
  public static RestClient.Builder addTo(RestClient.Builder builder) {
    return new TransactionRequestInterceptor().enlistBuilder(builder);
  }

  /** Adds an interceptor to {@code template}, unless it has one. */
  public static void addTo(RestTemplate template) {
    new TransactionRequestInterceptor().enlistTemplate(template);
  }

  RestClient.Builder enlistBuilder(RestClient.Builder builder) {
    return new BuilderProxies<>(
            RestClient.Builder.class,
            RestClient.class,
            // The argument of apply is Spring's builder, even if target is a proxy.
            target ->
                target
                    .requestInterceptors(this::insertFirst)
                    .apply(TransactionRequestInterceptor::observeFailures),
            StreamingRequestFactory::installInClient)
        .wrapBuilder(builder);
  }

  private static void observeFailures(RestClient.Builder builder) {
    if (TransportMembers.findOptionalField(builder, "observationRegistry")
        instanceof ObservationRegistry registry) {
      builder.observationRegistry(RestFailures.observeRegistry(registry));
    }
  }

  void enlistTemplate(RestTemplate template) {
    List<ClientHttpRequestInterceptor> interceptors = new ArrayList<>(template.getInterceptors());
    insertFirst(interceptors);
    template.setInterceptors(interceptors);
    StreamingRequestFactory.installInTemplate(template);
    template.setObservationRegistry(
        RestFailures.observeRegistry(template.getObservationRegistry()));
    template.getClientHttpRequestInitializers().add(request -> verifyTemplate(template, request));
  }

  static boolean isOwnInterceptor(ClientHttpRequestInterceptor interceptor) {
    return interceptor instanceof TransactionRequestInterceptor
        || RESPONSE_OBSERVER.equals(interceptor);
  }

  /** Without this interceptor, a participant would write outside the transaction. */
  private void verifyTemplate(RestTemplate template, HttpRequest request) {
    if (template.getInterceptors().stream()
        .anyMatch(TransactionRequestInterceptor.class::isInstance)) {
      return;
    }
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null) {
      checkCallWithoutTransaction(request.getURI());
    } else if (hosts.isParticipant(context, ParticipantHosts.getAuthority(request.getURI()))) {
      context.markRollbackOnly("a call through a RestTemplate without propagation");
      throw new IllegalTransactionStateException(
          "setInterceptors has removed the TransactionRequestInterceptor of this RestTemplate. Call TransactionRequestInterceptor.addTo afterwards");
    }
  }

  @Override
  public ClientHttpResponse intercept(
      HttpRequest request, byte[] body, ClientHttpRequestExecution execution) throws IOException {
    if (isCopyOfActiveRequest(request)) {
      return execution.execute(request, body);
    }
    HttpRequest outerRequest = ACTIVE_REQUEST.get();
    try (RemoteCall call =
        hosts.beginCall(
            TransactionContext.getCurrent(), ParticipantHosts.getAuthority(request.getURI()))) {
      if (call == null) {
        // The innermost interceptor applies it too, because the application's may add headers.
        TransactionHeaders policy = createHeaderPolicy(request.getURI());
        request.getAttributes().put(TransactionHeaders.class.getName(), policy);
        ForwardedHeaders.applyPolicy(policy, request);
        return execution.execute(request, body);
      }
      RestRedirects.configureExecution(execution, call);
      addHeaders(request, call);
      ACTIVE_REQUEST.set(request);
      request.getAttributes().put(RemoteCall.class.getName(), call);
      ClientHttpResponse response = execution.execute(request, body);
      call.recordHttpResponse(response.getStatusCode().value(), response.getHeaders()::getFirst);
      return request.getAttributes().containsKey(ObservedBodies.class.getName())
          ? response
          : observeBody(request, response, call);
    } finally {
      ACTIVE_REQUEST.set(outerRequest);
    }
  }

  /**
   * A factory that wraps its template's {@code getRequestFactory()} runs each interceptor twice.
   */
  private static boolean isCopyOfActiveRequest(HttpRequest request) {
    HttpRequest active = ACTIVE_REQUEST.get();
    String headerValue = request.getHeaders().getFirst(TransactionContext.TRANSACTION_ID_HEADER);
    return active != null
        && headerValue != null
        && headerValue.equals(
            active.getHeaders().getFirst(TransactionContext.TRANSACTION_ID_HEADER))
        && active.getMethod().equals(request.getMethod())
        && active.getURI().equals(request.getURI());
  }

  TransactionHeaders createHeaderPolicy(URI uri) {
    return new TransactionHeaders(hosts, ParticipantHosts.getAuthority(uri));
  }

  void checkCallWithoutTransaction(URI uri) {
    hosts.checkCallWithoutTransaction(ParticipantHosts.getAuthority(uri));
  }

  /** A call to a participant that is closed without a response marks its transaction. */
  void recordUnsentCall(HttpRequest request) {
    RemoteCall call =
        hosts.beginCall(
            TransactionContext.getCurrent(), ParticipantHosts.getAuthority(request.getURI()));
    if (call != null) {
      call.close();
    }
  }

  private static void addHeaders(HttpRequest request, RemoteCall call) {
    call.addHttpHeaders(request.getMethod().name(), request.getURI(), request.getHeaders()::set);
  }

  private static ClientHttpResponse observeBody(
      HttpRequest request, ClientHttpResponse response, RemoteCall call) throws IOException {
    // Only the innermost layer observes, because an interceptor may replace the body.
    request.getAttributes().put(ObservedBodies.class.getName(), true);
    long minByteCount =
        ObservedBodies.computeMinByteCount(
            request.getMethod().name(),
            response.getStatusCode().value(),
            response.getHeaders()::getFirst);
    Map<Object, AtomicLong> missingBytesBySource = new ConcurrentHashMap<>();
    return InterfaceProxies.createProxy(
        ClientHttpResponse.class,
        response,
        (method, target) -> {
          try {
            Object result = target.proceed();
            if (!(result instanceof InputStream body)) {
              return result;
            }
            // Each stream of a buffered body starts at offset 0. The others share one position.
            AtomicLong missingBytes =
                missingBytesBySource.computeIfAbsent(
                    body instanceof ByteArrayInputStream ? body : response,
                    source -> new AtomicLong(minByteCount));
            return ObservedBodies.observeStream(body, missingBytes, call);
          } catch (IOException failure) {
            call.recordBodyFailure();
            throw failure;
          }
        });
  }

  private static ClientHttpResponse observeResponse(
      HttpRequest request, byte[] body, ClientHttpRequestExecution execution) throws IOException {
    if (!(request.getAttributes().get(RemoteCall.class.getName()) instanceof RemoteCall call)) {
      if (request.getAttributes().get(TransactionHeaders.class.getName())
          instanceof TransactionHeaders policy) {
        ForwardedHeaders.applyPolicy(policy, request);
      }
      return execution.execute(request, body);
    }
    call.beginAttempt();
    addHeaders(request, call);
    // An application's interceptor may have changed the method or the URL.
    HttpRequest originalRequest = ACTIVE_REQUEST.get();
    ACTIVE_REQUEST.set(request);
    ClientHttpResponse response;
    try {
      response = execution.execute(request, body);
    } finally {
      ACTIVE_REQUEST.set(originalRequest);
    }
    call.observeHttpResponse(response.getStatusCode().value(), response.getHeaders()::getFirst);
    return observeBody(request, response, call);
  }

  /** A RestTemplate sorts its interceptors. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  private void insertFirst(List<ClientHttpRequestInterceptor> interceptors) {
    ClientFilters.insertFirst(interceptors, this, RESPONSE_OBSERVER);
  }
}
