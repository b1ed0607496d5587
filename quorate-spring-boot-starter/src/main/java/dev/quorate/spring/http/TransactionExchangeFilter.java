package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import org.reactivestreams.Publisher;
import org.springframework.web.reactive.function.client.ClientRequest;
import org.springframework.web.reactive.function.client.ClientResponse;
import org.springframework.web.reactive.function.client.ExchangeFilterFunction;
import org.springframework.web.reactive.function.client.ExchangeFunction;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Hooks;
import reactor.core.publisher.Mono;
import reactor.util.context.Context;

/**
 * Propagates the subscriber's global transaction through a WebClient.
 *
 * <p>Every request of a chain but the first starts on a Reactor thread. A Reactor hook therefore
 * copies the transaction into the subscriber's context; it does nothing outside a transaction.
 */
public final class TransactionExchangeFilter implements ExchangeFilterFunction {
  static {
    Hooks.onLastOperator(
        TransactionExchangeFilter.class.getName(), TransactionExchangeFilter::captureTransaction);
  }

  private final ParticipantHosts hosts;

  /** Creates a filter that sends the transaction to every host. */
  public TransactionExchangeFilter() {
    this(ParticipantHosts.ALL);
  }

  TransactionExchangeFilter(ParticipantHosts hosts) {
    this.hosts = hosts;
  }

  /** Adds a filter for every host to {@code builder}, unless it has one. */
  public static WebClient.Builder addTo(WebClient.Builder builder) {
    return new TransactionExchangeFilter().enlistBuilder(builder);
  }

  WebClient.Builder enlistBuilder(WebClient.Builder builder) {
    return builder.filters(
        filters -> {
          if (filters.stream().noneMatch(TransactionExchangeFilter.class::isInstance)) {
            filters.add(this);
          }
        });
  }

  @Override
  public Mono<ClientResponse> filter(ClientRequest request, ExchangeFunction next) {
    return Mono.deferContextual(
        view -> {
          RemoteCall call =
              hosts.beginCall(
                  view.<TransactionContext>getOrEmpty(TransactionContext.class).orElse(null),
                  request.url().getRawAuthority());
          return call == null ? next.exchange(request) : exchangeInTransaction(request, next, call);
        });
  }

  private static Mono<ClientResponse> exchangeInTransaction(
      ClientRequest request, ExchangeFunction next, RemoteCall call) {
    ClientRequest requestWithHeader =
        ClientRequest.from(request)
            .headers(
                headers ->
                    headers.set(TransactionContext.TRANSACTION_ID_HEADER, call.getHeaderValue()))
            .build();
    return Mono.defer(() -> next.exchange(requestWithHeader))
        .doOnNext(
            response ->
                call.recordResponse(
                    response.statusCode().value(),
                    !response.headers().header(TransactionContext.ROLLBACK_ONLY_HEADER).isEmpty()))
        .doOnTerminate(call::close)
        .doOnCancel(call::close);
  }

  /** An inner subscription keeps its chain's transaction, whichever thread makes it. */
  private static Publisher<Object> captureTransaction(Publisher<Object> publisher) {
    TransactionContext current = TransactionContext.getCurrent();
    if (current != null && publisher instanceof Mono<Object> mono) {
      return mono.contextWrite(context -> putIfAbsent(context, current));
    }
    if (current != null && publisher instanceof Flux<Object> flux) {
      return flux.contextWrite(context -> putIfAbsent(context, current));
    }
    return publisher;
  }

  private static Context putIfAbsent(Context context, TransactionContext transaction) {
    return context.hasKey(TransactionContext.class)
        ? context
        : context.put(TransactionContext.class, transaction);
  }
}
