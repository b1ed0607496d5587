package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.TransactionHeaders;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import org.springframework.aop.support.AopUtils;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpRequest;
import org.springframework.http.StreamingHttpOutputMessage;
import org.springframework.http.client.ClientHttpRequest;

/** Applies {@link TransactionHeaders} to Spring's requests. */
final class ForwardedHeaders {
  private static final Class<?>[] PLAIN_TYPES = {ClientHttpRequest.class};
  private static final Class<?>[] STREAMING_TYPES = {
    ClientHttpRequest.class, StreamingHttpOutputMessage.class
  };

  private ForwardedHeaders() {}

  static void applyPolicy(TransactionHeaders policy, HttpRequest request) {
    HttpHeaders headers = request.getHeaders();
    if (policy.requiresRemoval(headers.getFirst(TransactionContext.TRANSACTION_ID_HEADER))) {
      removeHeaders(headers);
    }
  }

  /** For a {@code request} that passes no interceptor, and gets its headers later. */
  static ClientHttpRequest wrapRequest(TransactionHeaders policy, ClientHttpRequest request) {
    return (ClientHttpRequest)
        Proxy.newProxyInstance(
            ClientHttpRequest.class.getClassLoader(),
            request instanceof StreamingHttpOutputMessage ? STREAMING_TYPES : PLAIN_TYPES,
            (proxy, method, arguments) -> {
              if (method.getName().equals("execute")) {
                applyPolicy(policy, request);
              }
              return AopUtils.invokeJoinpointUsingReflection(request, method, arguments);
            });
  }

  static void removeHeaders(HttpHeaders headers) {
    // The signature of remove differs between Spring 6 and 7.
    TransactionHeaders.NAMES.forEach(name -> headers.put(name, new ArrayList<>()));
  }
}
