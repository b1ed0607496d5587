package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import dev.quorate.spring.internal.remote.TransactionHeaders;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.reactive.function.client.ClientRequest;
import org.springframework.web.reactive.function.client.ClientResponse;
import org.springframework.web.reactive.function.client.ExchangeFilterFunction;
import org.springframework.web.reactive.function.client.ExchangeFunction;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;
import reactor.util.context.ContextView;

/**
 * Propagates the subscriber's global transaction through a WebClient. Reactor hooks copy it into
 * the subscriber's context.
 */
public final class TransactionExchangeFilter implements ExchangeFilterFunction {
  static {
    SubscriberBinding.installHooks();
  }

  private static final ExchangeFilterFunction RESPONSE_OBSERVER =
      TransactionExchangeFilter::observeResponse;

  private final ParticipantHosts hosts;
  private final Supplier<WebClientRedirects> redirects;

  /** Creates a filter that sends the transaction to {@code quorate.participant-hosts}. */
  public TransactionExchangeFilter() {
    this(ParticipantHosts.OF_CONTEXT);
  }

  TransactionExchangeFilter(ParticipantHosts hosts) {
    this(hosts, () -> WebClientRedirects.UNKNOWN_CONNECTOR);
  }

  private TransactionExchangeFilter(
      ParticipantHosts hosts, Supplier<WebClientRedirects> redirects) {
    this.hosts = hosts;
    this.redirects = redirects;
  }

  /** Adds a filter to {@code builder}, unless it has one. */
  public static WebClient.Builder addTo(WebClient.Builder builder) {
    return new TransactionExchangeFilter().enlistBuilder(builder);
  }

  WebClient.Builder enlistBuilder(WebClient.Builder builder) {
    return new BuilderProxies<>(
            WebClient.Builder.class,
            WebClient.class,
            // The argument of apply is Spring's builder, even if target is a proxy.
            target -> target.apply(this::insertFilters),
            TransactionExchangeFilter::resolveConnector)
        .wrapBuilder(builder);
  }

  /**
   * The connector is read at the first call, unless {@link #resolveConnector} has done so at the
   * build.
   */
  private void insertFilters(WebClient.Builder builder) {
    TransactionExchangeFilter filter =
        new TransactionExchangeFilter(
            hosts, SingletonSupplier.of(() -> WebClientRedirects.prepareConnector(builder)));
    builder.filters(filters -> ClientFilters.insertFirst(filters, filter, RESPONSE_OBSERVER));
  }

  /** The builder of {@code client} may get another connector afterwards. */
  private static void resolveConnector(WebClient client) {
    client
        .mutate()
        .filters(
            filters -> {
              if (filters.get(0) instanceof TransactionExchangeFilter filter) {
                var unused = filter.redirects.get();
              }
            });
  }

  @Override
  public Mono<ClientResponse> filter(ClientRequest request, ExchangeFunction next) {
    return Mono.deferContextual(
        view -> {
          SubscriberBinding subscriber = SubscriberBinding.resolveBinding(view);
          RemoteCall call = beginCall(subscriber, request);
          if (call == null) {
            return next.exchange(addHeaderPolicy(request));
          }
          ChainWork.findChain(view).ifPresent(chain -> chain.addWork(call.getWork()));
          Future<?> future = subscriber.future();
          if (future != null) {
            call.getWork().setOwnFuture(future); // ChainWork observes it.
          }
          return exchangeInTransaction(request, next, call);
        });
  }

  private @Nullable RemoteCall beginCall(SubscriberBinding subscriber, ClientRequest request) {
    try (TransactionContext.Scope ignored = subscriber.binding().get()) {
      return hosts.beginCall(
          TransactionContext.getCurrent(), ParticipantHosts.getAuthority(request.url()));
    }
  }

  /** The innermost filter applies it, because an application's filter may add headers. */
  private ClientRequest addHeaderPolicy(ClientRequest request) {
    return ClientRequest.from(request)
        .attribute(
            TransactionHeaders.class.getName(),
            new TransactionHeaders(hosts, ParticipantHosts.getAuthority(request.url())))
        .build();
  }

  private static ClientRequest removeForwardedHeaders(ClientRequest request) {
    return request.attributes().get(TransactionHeaders.class.getName())
                instanceof TransactionHeaders policy
            && policy.requiresRemoval(
                request.headers().getFirst(TransactionContext.TRANSACTION_ID_HEADER))
        ? ClientRequest.from(request).headers(ForwardedHeaders::removeHeaders).build()
        : request;
  }

  private Mono<ClientResponse> exchangeInTransaction(
      ClientRequest request, ExchangeFunction next, RemoteCall call) {
    return Mono.defer(() -> next.exchange(addHeaders(disableRedirects(request, call), call)))
        .flatMap(response -> PrefetchedBodies.prefetchBody(response, call))
        .doOnNext(
            response ->
                call.recordHttpResponse(
                    response.statusCode().value(), response.headers().asHttpHeaders()::getFirst))
        .map(response -> DecodedResponses.observeResponse(response, call))
        .doOnTerminate(call::close)
        .doOnCancel(call::close);
  }

  private ClientRequest disableRedirects(ClientRequest request, RemoteCall call) {
    WebClientRedirects connector = redirects.get();
    return ClientRequest.from(request)
        .httpRequest(transportRequest -> connector.disableRedirects(transportRequest, call))
        .build();
  }

  private static ClientRequest addHeaders(ClientRequest request, RemoteCall call) {
    return ClientRequest.from(request)
        .attribute(RemoteCall.class.getName(), call)
        .headers(
            headers -> call.addHttpHeaders(request.method().name(), request.url(), headers::set))
        .build();
  }

  /**
   * Hides the emitting thread's transaction from a connector that propagates it. Such a connector
   * checks the call again, so it gets the subscriber's local scope.
   */
  private static Mono<ClientResponse> exchangeWithoutTransaction(
      ClientRequest request, ExchangeFunction next) {
    return Mono.deferContextual(
        view ->
            Mono.fromDirect(
                subscriber -> {
                  try (TransactionContext.Scope ignored = bindWithoutTransaction(view)) {
                    Mono.defer(() -> next.exchange(removeForwardedHeaders(request)))
                        .subscribe(subscriber);
                  }
                }));
  }

  private static TransactionContext.Scope bindWithoutTransaction(ContextView view) {
    return view.<SubscriberBinding>getOrEmpty(SubscriberBinding.class)
        .filter(subscriber -> !subscriber.hasTransaction())
        .map(subscriber -> subscriber.binding().get())
        .orElseGet(() -> TransactionContext.join(null));
  }

  private static Mono<ClientResponse> observeResponse(
      ClientRequest request, ExchangeFunction next) {
    if (!(request.attributes().get(RemoteCall.class.getName()) instanceof RemoteCall call)) {
      return exchangeWithoutTransaction(request, next);
    }
    return next.exchange(addHeaders(request, call))
        .doFirst(call::beginAttempt)
        .doOnNext(
            response ->
                call.observeHttpResponse(
                    response.statusCode().value(), response.headers().asHttpHeaders()::getFirst));
  }
}
