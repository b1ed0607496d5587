package dev.quorate.examples.checkout.order;

import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.web.client.RestClient;

/** The initiator of checkouts. */
@SpringBootApplication
public class OrderService {
  /** As a bean, it carries the transaction to {@code quorate.participant-hosts}. */
  @Bean
  RestClient restClient() {
    return RestClient.create();
  }
}
