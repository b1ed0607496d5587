package dev.quorate.examples.checkout.order;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.jdbc.outbox.kafka.KafkaPublisher;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Profile;

@Configuration(proxyBeanMethods = false)
@Profile("marketplace")
class EventConfiguration {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventConfiguration.class);

  /** Without a broker's address, it logs the events. */
  @Bean
  EventPublisher eventPublisher(@Value("${checkout.kafka-servers:}") String kafkaServers) {
    if (!kafkaServers.isEmpty()) {
      return new KafkaPublisher(Map.of("bootstrap.servers", kafkaServers));
    }
    return event -> {
      LOGGER.info("Published {} {}", event.topic(), new String(event.payload(), UTF_8));
      return CompletableFuture.completedFuture(null);
    };
  }
}
