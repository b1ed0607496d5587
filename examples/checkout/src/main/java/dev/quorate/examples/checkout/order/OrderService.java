package dev.quorate.examples.checkout.order;

import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.http.client.HttpComponentsClientHttpRequestFactory;
import org.springframework.web.client.RestClient;

/** The initiator of checkouts, which uses JPA. */
@SpringBootApplication
public class OrderService {
  private static final int MAX_HTTP_CONNECTION_COUNT = 1_024;

  /** As a bean, it carries the transaction to {@code quorate.participant-hosts}. */
  @Bean
  RestClient restClient() {
    var connectionPool =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setMaxConnPerRoute(MAX_HTTP_CONNECTION_COUNT)
            .setMaxConnTotal(MAX_HTTP_CONNECTION_COUNT)
            .build();
    // A repeated debit would be applied twice.
    var client =
        HttpClients.custom().setConnectionManager(connectionPool).disableAutomaticRetries().build();
    return RestClient.builder()
        .requestFactory(new HttpComponentsClientHttpRequestFactory(client))
        .build();
  }
}
