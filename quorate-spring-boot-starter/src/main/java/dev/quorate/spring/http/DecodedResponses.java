package dev.quorate.spring.http;

import dev.quorate.spring.internal.context.InterfaceProxies;
import dev.quorate.spring.internal.remote.RemoteCall;
import java.util.concurrent.atomic.AtomicBoolean;
import org.springframework.web.reactive.function.client.ClientResponse;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** Reports to a WebClient's call that its subscriber does not get the decoded body. */
final class DecodedResponses {
  private DecodedResponses() {}

  static ClientResponse observeResponse(ClientResponse response, RemoteCall call) {
    return InterfaceProxies.createProxy(
        ClientResponse.class,
        response,
        (method, target) -> {
          Object result = target.proceed();
          String name = method.getName();
          if (!name.startsWith("body") && !name.startsWith("toEntity")) {
            return result;
          } else if (result instanceof Flux<?> values) {
            return values.doOnError(failure -> call.recordCallerFailure());
          }
          return result instanceof Mono<?> value ? observeValue(value, call) : result;
        });
  }

  /** An operator such as {@code timeout} cancels. So do others, but after they have the value. */
  private static <T> Mono<T> observeValue(Mono<T> value, RemoteCall call) {
    AtomicBoolean isDelivered = new AtomicBoolean();
    return value
        .doOnSuccess(result -> isDelivered.set(true))
        .doOnError(failure -> call.recordCallerFailure())
        .doOnCancel(
            () -> {
              if (!isDelivered.get()) {
                call.recordCallerFailure();
              }
            });
  }
}
