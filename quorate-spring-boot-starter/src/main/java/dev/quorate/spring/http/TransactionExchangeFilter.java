package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** Adds a filter to {@code builder}, unless it has one. */
  public static WebClient.Builder addTo(WebClient.Builder builder) {
    return builder.filters(
        filters -> {
          if (filters.stream().noneMatch(TransactionExchangeFilter.class::isInstance)) {
            filters.add(new TransactionExchangeFilter());
          }
        });
  }

  @Override
  public Mono<ClientResponse> filter(ClientRequest request, ExchangeFunction next) {
    return Mono.deferContextual(
        view ->
            view.<TransactionContext>getOrEmpty(TransactionContext.class)
                .map(context -> exchangeInTransaction(request, next, context))
                .orElseGet(() -> next.exchange(request)));
  }

  private static Mono<ClientResponse> exchangeInTransaction(
      ClientRequest request, ExchangeFunction next, TransactionContext context) {
    AtomicBoolean isAnswered = new AtomicBoolean();
    return next.exchange(
            ClientRequest.from(request)
                .headers(
                    headers ->
                        headers.set(
                            TransactionContext.TRANSACTION_ID_HEADER, context.getHeaderValue()))
                .build())
        .doOnNext(
            response -> {
              isAnswered.set(true);
              RemoteCalls.recordResponse(
                  context,
                  response.statusCode().value(),
                  response
                      .headers()
                      .asHttpHeaders()
                      .getFirst(TransactionContext.ROLLBACK_ONLY_HEADER));
            })
        .doOnError(failure -> context.markRollbackOnly())
        .doOnCancel(
            () -> {
              if (!isAnswered.get()) {
                context.markRollbackOnly();
              }
            });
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
