package dev.quorate.jdbc.outbox.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.outbox.OutboxEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Sends events to Kafka, with their topic, key and payload, and their id in the header {@link
 * #EVENT_ID_HEADER}. The application provides {@code org.apache.kafka:kafka-clients}.
 */
public final class KafkaPublisher implements EventPublisher, AutoCloseable {
  public static final String EVENT_ID_HEADER = "quorate-event-id";

  private final Producer<byte[], byte[]> producer;

  /**
   * {@code settings} are those of a Kafka producer, without serializers. It does not connect yet.
   *
   * @throws IllegalArgumentException if a setting could lose events or change their order
   */
  public KafkaPublisher(Map<String, ?> settings) {
    Map<String, Object> values = new HashMap<>(settings);
    requireSetting(values, ProducerConfig.ACKS_CONFIG, "all", "-1");
    requireSetting(values, "partitioner.ignore.keys", "false");
    if (values.containsKey(ProducerConfig.TRANSACTIONAL_ID_CONFIG)) {
      throw new IllegalArgumentException(
          "Remove transactional.id: every event has committed already");
    }
    // The relay forms the batches, and a delay would limit the rate of a busy key.
    values.putIfAbsent(ProducerConfig.LINGER_MS_CONFIG, 0);
    // An event for a missing topic blocks its batch this long.
    values.putIfAbsent(ProducerConfig.MAX_BLOCK_MS_CONFIG, 5_000);
    values.putIfAbsent(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 2 * Outbox.MAX_PAYLOAD_BYTES);
    producer = new KafkaProducer<>(values, new ByteArraySerializer(), new ByteArraySerializer());
  }

  @Override
  public Future<?> sendEvent(OutboxEvent event) {
    String key = event.key();
    ProducerRecord<byte[], byte[]> record =
        new ProducerRecord<>(
            event.topic(), key == null ? null : key.getBytes(UTF_8), event.payload());
    record.headers().add(EVENT_ID_HEADER, event.id().toString().getBytes(UTF_8));
    if (event.traceParent() != null) {
      record.headers().add("traceparent", event.traceParent().getBytes(UTF_8));
    }
    return producer.send(record);
  }

  /** Close the outbox first. Events that are in flight stay stored, and are sent again. */
  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private static void requireSetting(Map<String, Object> values, String name, String... allowed) {
    Object value = values.computeIfAbsent(name, absent -> allowed[0]);
    if (!List.of(allowed).contains(value.toString())) {
      throw new IllegalArgumentException(
          "%s must be %s, but is %s".formatted(name, allowed[0], value));
    }
  }
}
