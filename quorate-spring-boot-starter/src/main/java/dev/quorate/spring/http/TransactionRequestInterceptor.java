package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/** Propagates the calling thread's global transaction through a RestClient or a RestTemplate. */
public final class TransactionRequestInterceptor implements ClientHttpRequestInterceptor {
  /** Adds an interceptor to {@code builder}, unless it has one. */
  public static RestClient.Builder addTo(RestClient.Builder builder) {
    return builder.requestInterceptors(TransactionRequestInterceptor::addIfAbsent);
  }

  /** Adds an interceptor to {@code template}, unless it has one. */
  public static void addTo(RestTemplate template) {
    List<ClientHttpRequestInterceptor> interceptors = new ArrayList<>(template.getInterceptors());
    addIfAbsent(interceptors);
    template.setInterceptors(interceptors);
  }

  @Override
  public ClientHttpResponse intercept(
      HttpRequest request, byte[] body, ClientHttpRequestExecution execution) throws IOException {
    TransactionContext context = TransactionContext.getCurrent();
    if (context == null) {
      return execution.execute(request, body);
    }
    request.getHeaders().set(TransactionContext.TRANSACTION_ID_HEADER, context.getHeaderValue());
    try {
      ClientHttpResponse response = execution.execute(request, body);
      RemoteCalls.recordResponse(
          context,
          response.getStatusCode().value(),
          response.getHeaders().getFirst(TransactionContext.ROLLBACK_ONLY_HEADER));
      return response;
    } catch (IOException | RuntimeException failure) {
      context.markRollbackOnly();
      throw failure;
    }
  }

  private static void addIfAbsent(List<ClientHttpRequestInterceptor> interceptors) {
    if (interceptors.stream().noneMatch(TransactionRequestInterceptor.class::isInstance)) {
      interceptors.add(new TransactionRequestInterceptor());
    }
  }
}
