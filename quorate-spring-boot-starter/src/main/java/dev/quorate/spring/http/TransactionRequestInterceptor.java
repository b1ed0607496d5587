package dev.quorate.spring.http;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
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
  private final ParticipantHosts hosts;

  /** Creates an interceptor that sends the transaction to every host. */
  public TransactionRequestInterceptor() {
    this(ParticipantHosts.ALL);
  }

  TransactionRequestInterceptor(ParticipantHosts hosts) {
    this.hosts = hosts;
  }

  /** Adds an interceptor for every host to {@code builder}, unless it has one. */
  public static RestClient.Builder addTo(RestClient.Builder builder) {
    return new TransactionRequestInterceptor().enlistBuilder(builder);
  }

  /** Adds an interceptor for every host to {@code template}, unless it has one. */
  public static void addTo(RestTemplate template) {
    new TransactionRequestInterceptor().enlistTemplate(template);
  }

  RestClient.Builder enlistBuilder(RestClient.Builder builder) {
    return builder.requestInterceptors(this::addIfAbsent);
  }

  void enlistTemplate(RestTemplate template) {
    List<ClientHttpRequestInterceptor> interceptors = new ArrayList<>(template.getInterceptors());
    addIfAbsent(interceptors);
    template.setInterceptors(interceptors);
  }

  @Override
  public ClientHttpResponse intercept(
      HttpRequest request, byte[] body, ClientHttpRequestExecution execution) throws IOException {
    try (RemoteCall call =
        hosts.beginCall(TransactionContext.getCurrent(), request.getURI().getRawAuthority())) {
      if (call == null) {
        return execution.execute(request, body);
      }
      request.getHeaders().set(TransactionContext.TRANSACTION_ID_HEADER, call.getHeaderValue());
      ClientHttpResponse response = execution.execute(request, body);
      call.recordResponse(
          response.getStatusCode().value(),
          response.getHeaders().getFirst(TransactionContext.ROLLBACK_ONLY_HEADER) != null);
      return response;
    }
  }

  private void addIfAbsent(List<ClientHttpRequestInterceptor> interceptors) {
    if (interceptors.stream().noneMatch(TransactionRequestInterceptor.class::isInstance)) {
      interceptors.add(this);
    }
  }
}
