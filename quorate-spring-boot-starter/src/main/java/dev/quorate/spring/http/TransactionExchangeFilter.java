package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Publisher;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.reactive.function.client.ClientRequest;
import org.springframework.web.reactive.function.client.ClientResponse;
import org.springframework.web.reactive.function.client.ExchangeFilterFunction;
import org.springframework.web.reactive.function.client.ExchangeFunction;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Hooks;
import reactor.core.publisher.Mono;
import reactor.util.context.Context;
import reactor.util.context.ContextView;

/**
 * Propagates the subscriber's global transaction through a WebClient.
 *
 * <p>Every request of a chain but the first starts on a Reactor thread. A Reactor hook therefore
 * copies the transaction into the subscriber's context. It also records the absence of one, because
 * a thread of another transaction may continue the chain.
 */
public final class TransactionExchangeFilter implements ExchangeFilterFunction {
  static {
    Hooks.onLastOperator(
        TransactionExchangeFilter.class.getName(), TransactionExchangeFilter::captureTransaction);
  }

  private static final ExchangeFilterFunction RESPONSE_OBSERVER =
      TransactionExchangeFilter::observeResponse;

  private final ParticipantHosts hosts;
  private final Supplier<WebClientRedirects> redirects;

  private record SubscriberBinding(
      Supplier<TransactionContext.Scope> binding, boolean hasTransaction) {}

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
          RemoteCall call =
              view.<SubscriberBinding>getOrEmpty(SubscriberBinding.class)
                  .map(subscriber -> beginCall(subscriber, request))
                  .orElse(null);
          return call == null ? next.exchange(request) : exchangeInTransaction(request, next, call);
        });
  }

  private @Nullable RemoteCall beginCall(SubscriberBinding subscriber, ClientRequest request) {
    try (TransactionContext.Scope ignored = subscriber.binding().get()) {
      return hosts.beginCall(TransactionContext.getCurrent(), request.url().getRawAuthority());
    }
  }

  private Mono<ClientResponse> exchangeInTransaction(
      ClientRequest request, ExchangeFunction next, RemoteCall call) {
    return Mono.defer(() -> next.exchange(addHeaders(disableRedirects(request, call), call)))
        .flatMap(response -> PrefetchedBodies.prefetchBody(response, call))
        .doOnNext(
            response ->
                call.recordHttpResponse(
                    response.statusCode().value(), response.headers().asHttpHeaders()::getFirst))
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
                    Mono.defer(() -> next.exchange(request)).subscribe(subscriber);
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

  /** An inner subscription keeps its chain's transaction, whichever thread makes it. */
  private static Publisher<Object> captureTransaction(Publisher<Object> publisher) {
    SubscriberBinding subscriber =
        new SubscriberBinding(
            TransactionContext.captureBinding(), TransactionContext.getCurrent() != null);
    if (publisher instanceof Mono<Object> mono) {
      return mono.contextWrite(context -> putIfAbsent(context, subscriber));
    }
    if (publisher instanceof Flux<Object> flux) {
      return flux.contextWrite(context -> putIfAbsent(context, subscriber));
    }
    return publisher;
  }

  private static Context putIfAbsent(Context context, SubscriberBinding subscriber) {
    return context.hasKey(SubscriberBinding.class)
        ? context
        : context.put(SubscriberBinding.class, subscriber);
  }
}
