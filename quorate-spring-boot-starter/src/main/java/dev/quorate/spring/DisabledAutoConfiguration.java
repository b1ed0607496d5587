package dev.quorate.spring;

import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.jdbc.outbox.OutboxEvent;
import java.util.UUID;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.context.annotation.Bean;

/** The beans that an application injects, for a unit test with {@code quorate.enabled=false}. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "quorate.enabled", havingValue = false)
public final class DisabledAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  TccParticipant quorateTccParticipant() {
    return TccParticipant.createLocal();
  }

  /** It passes each event to the publisher at once, whatever becomes of the transaction. */
  @Bean
  @ConditionalOnBean(EventPublisher.class)
  @ConditionalOnMissingBean
  EventOutbox quorateEventOutbox(EventPublisher publisher) {
    return (topic, key, payload) -> {
      try {
        publisher
            .sendEvent(new OutboxEvent(UUID.randomUUID(), 0, topic, key, payload.clone(), 0, null))
            .get();
      } catch (Exception failure) {
        if (failure instanceof InterruptedException) {
          Thread.currentThread().interrupt();
        }
        throw new IllegalStateException(
            "An event of topic " + topic + " was not published", failure);
      }
    };
  }
}
