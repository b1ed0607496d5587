package dev.quorate.spring.http;

import dev.quorate.spring.internal.remote.RemoteCall;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.springframework.core.io.buffer.DataBuffer;
import org.springframework.core.io.buffer.DataBufferUtils;
import org.springframework.core.io.buffer.DefaultDataBufferFactory;
import org.springframework.web.reactive.function.client.ClientResponse;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.publisher.Sinks;

/**
 * Receives the first MiB of a participant's response before a WebClient's subscriber gets it. A
 * cancelled body is then a failed call, as after a timeout, and not merely a small unused result.
 */
final class PrefetchedBodies {
  private static final int MAX_PREFETCH_BYTES = 1 << 20;

  private PrefetchedBodies() {}

  static Mono<ClientResponse> prefetchBody(ClientResponse response, RemoteCall call) {
    // Only a body transformer gets the raw body without consuming it.
    Sinks.One<Flux<DataBuffer>> rawBody = Sinks.one();
    ClientResponse.Builder builder =
        response
            .mutate()
            .body(
                body -> {
                  rawBody.tryEmitValue(body).orThrow();
                  return body;
                });
    AtomicLong receivedBytes = new AtomicLong();
    AtomicBoolean isComplete = new AtomicBoolean();
    return rawBody
        .asMono()
        .flatMapMany(Function.identity())
        .map(PrefetchedBodies::copyToHeap)
        .doOnComplete(() -> isComplete.set(true))
        .doOnError(failure -> call.recordBodyFailure())
        .doOnCancel(
            () -> {
              if (!isComplete.get()) {
                call.recordBodyFailure();
              }
            })
        .bufferUntil(
            buffer -> receivedBytes.addAndGet(buffer.readableByteCount()) > MAX_PREFETCH_BYTES)
        .defaultIfEmpty(List.of())
        .switchOnFirst(
            (first, chunks) -> {
              Flux<DataBuffer> body = chunks.concatMapIterable(Function.identity());
              return Mono.just(builder.body(original -> body).build());
            },
            /* cancelSourceOnComplete= */ false)
        .single();
  }

  /** A pooled buffer would leak if the subscriber never read the body. */
  private static DataBuffer copyToHeap(DataBuffer buffer) {
    byte[] bytes = new byte[buffer.readableByteCount()];
    buffer.read(bytes);
    DataBufferUtils.release(buffer);
    return DefaultDataBufferFactory.sharedInstance.wrap(bytes);
  }
}
