package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.http.TransactionRequestInterceptor;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.http.HttpMethod;
import org.springframework.http.StreamingHttpOutputMessage;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.InterceptingClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/** No request is sent. */
@SuppressWarnings("removal") // Spring 7 deprecates RestTemplate.
class UploadStreamingTest {
  private static final URI URL = URI.create("http://127.0.0.1/");
  private static final ClientHttpRequestInterceptor APPLICATION_INTERCEPTOR =
      (request, body, execution) -> execution.execute(request, body);

  @Test
  void templateStreamsUnlessAnInterceptorIsNeeded() throws IOException {
    RestTemplate template = new RestTemplate(new SimpleClientHttpRequestFactory());
    TransactionRequestInterceptor.addTo(template);
    assertThat(isStreaming(template)).isTrue();

    try (TransactionContext.Scope ignored = TransactionContext.forTransaction(1).bind()) {
      assertThat(isStreaming(template)).isTrue();
    }
    template.getInterceptors().add(APPLICATION_INTERCEPTOR);
    assertThat(isStreaming(template)).isFalse();
  }

  @Test
  void clientStreamsUnlessAnInterceptorIsNeeded() {
    RestClient client =
        TransactionRequestInterceptor.addTo(RestClient.builder())
            .requestFactory(new SimpleClientHttpRequestFactory())
            .requestInitializer(
                request -> {
                  throw new IllegalStateException(
                      "isStreaming=" + (request instanceof StreamingHttpOutputMessage));
                })
            .build();
    assertStreaming(client, true);
    assertStreaming(client.mutate().build(), true);

    try (TransactionContext.Scope ignored = TransactionContext.forTransaction(1).bind()) {
      assertStreaming(client, true);
    }
    assertStreaming(client.mutate().requestInterceptor(APPLICATION_INTERCEPTOR).build(), false);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void templateStreamsAfterItsRequestFactoryIsReplaced() throws IOException {
    RestTemplate template = new RestTemplate();
    TransactionRequestInterceptor.addTo(template);
    template.setRequestFactory(new SimpleClientHttpRequestFactory());

    assertThat(isStreaming(template)).isTrue();
  }

  @Test
  void templateSubclassStreams() throws IOException {
    RestTemplate template = new RestTemplate() {};
    TransactionRequestInterceptor.addTo(template);

    assertThat(isStreaming(template)).isTrue();
  }

  @Test
  void templateThatOverridesItsInterceptorsKeepsItsFactory() {
    RestTemplate template =
        new RestTemplate() {
          @Override
          public List<ClientHttpRequestInterceptor> getInterceptors() {
            List<ClientHttpRequestInterceptor> interceptors =
                new ArrayList<>(super.getInterceptors());
            interceptors.add(APPLICATION_INTERCEPTOR);
            return interceptors;
          }
        };
    TransactionRequestInterceptor.addTo(template);

    assertThat(template.getRequestFactory())
        .isExactlyInstanceOf(InterceptingClientHttpRequestFactory.class);
  }

  private static boolean isStreaming(RestTemplate template) throws IOException {
    return template.getRequestFactory().createRequest(URL, HttpMethod.POST)
        instanceof StreamingHttpOutputMessage;
  }

  private static void assertStreaming(RestClient client, boolean expected) {
    assertThatThrownBy(() -> client.post().uri(URL).retrieve().toBodilessEntity())
        .hasMessage("isStreaming=" + expected);
  }
}
