package dev.quorate.jdbc.outbox.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.outbox.OutboxEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Sends events to Kafka, with their topic, key and payload, and their id in the header {@link
 * #EVENT_ID_HEADER}. The application provides {@code org.apache.kafka:kafka-clients}.
 */
public final class KafkaPublisher implements EventPublisher, AutoCloseable {
  public static final String EVENT_ID_HEADER = "quorate-event-id";

  /** The default of a broker's {@code message.max.bytes}. */
  private static final int DEFAULT_MAX_BATCH_BYTES = 1_048_588;

  /** An upper bound for the header of a batch, and the lengths and the headers of its record. */
  private static final int RECORD_OVERHEAD_BYTES = 256;

  private static final long NEW_TOPIC_TIMEOUT_MS = 500;

  private static final Pattern VALID_TOPIC = Pattern.compile("[a-zA-Z0-9._-]{1,249}");
  private static final Set<String> RESERVED_TOPICS =
      Set.of(
          ".",
          "..",
          "__cluster_metadata",
          "__consumer_offsets",
          "__share_group_state",
          "__transaction_state");

  private final Map<String, Object> values;
  private final long maxBatchBytes;

  /** Each send to such a topic would block, so only one retry at a time tries it. */
  private final Map<String, Semaphore> probePermitsByMissingTopic = new ConcurrentHashMap<>();

  /** The topics for which the producer has had metadata. */
  private final Set<String> knownTopics = ConcurrentHashMap.newKeySet();

  /** Null until a host of {@code bootstrap.servers} has had an address. */
  private volatile @Nullable Producer<byte[], byte[]> producer;

  private volatile boolean isClosed;

  /**
   * {@code settings} are those of a Kafka producer, without serializers. The broker need not be
   * reachable, and its host name need not have an address yet.
   *
   * @throws IllegalArgumentException if a setting could lose events or change their order
   */
  public KafkaPublisher(Map<String, ?> settings) {
    values = new HashMap<>(settings);
    requireSetting(values, ProducerConfig.ACKS_CONFIG, "all", "-1");
    requireSetting(values, "partitioner.ignore.keys", "false");
    if (values.containsKey(ProducerConfig.TRANSACTIONAL_ID_CONFIG)) {
      throw new IllegalArgumentException(
          "Remove transactional.id: every event has committed already");
    }
    // After this timeout a producer is unusable, whereas each send repeats a failed creation.
    values.remove("bootstrap.resolve.timeout.ms");
    // The relay forms the batches, and a delay would limit the rate of a busy key.
    values.putIfAbsent(ProducerConfig.LINGER_MS_CONFIG, 0);
    // A retry for a missing topic blocks its batch this long.
    values.putIfAbsent(ProducerConfig.MAX_BLOCK_MS_CONFIG, 5_000);
    boolean hasSizeLimit = values.containsKey(ProducerConfig.MAX_REQUEST_SIZE_CONFIG);
    // An instance with another limit may have stored a larger event, which the broker may accept.
    values.putIfAbsent(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 2 * Outbox.MAX_PAYLOAD_BYTES);
    values.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    values.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    ProducerConfig config = new ProducerConfig(values);
    Partitioners.checkPartitioner(config);
    maxBatchBytes =
        Math.min(
            config.getLong(ProducerConfig.BUFFER_MEMORY_CONFIG),
            hasSizeLimit
                ? config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG)
                : DEFAULT_MAX_BATCH_BYTES);
    try {
      producer = new KafkaProducer<>(values);
    } catch (KafkaException failure) {
      if (!isUnresolvedHost(failure)) {
        throw failure;
      }
      LoggerFactory.getLogger(KafkaPublisher.class)
          .warn(
              "No host of bootstrap.servers={} has an address; events stay stored until one has",
              values.get(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG));
    }
  }

  /**
   * Refuses an invalid topic, and a record above {@code max.request.size} or a broker's default.
   */
  @Override
  public void checkEvent(String topic, @Nullable String key, byte[] payload) {
    if (!VALID_TOPIC.matcher(topic).matches() || RESERVED_TOPICS.contains(topic)) {
      throw new IllegalArgumentException(
          "Kafka accepts no topic '%s'; a topic has 1 to 249 letters, digits, dots, underscores or hyphens, and is not internal"
              .formatted(topic));
    }
    int sizeBytes = payload.length + (key == null ? 0 : key.getBytes(UTF_8).length);
    if (sizeBytes > maxBatchBytes - RECORD_OVERHEAD_BYTES) {
      throw new IllegalArgumentException(
          "The key and the payload have %d bytes; the limit for Kafka is %d. If the topic accepts more, set max.request.size to its max.message.bytes"
              .formatted(sizeBytes, maxBatchBytes - RECORD_OVERHEAD_BYTES));
    }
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
    if (event.failureCount() == 0) {
      checkNewTopic(event.topic());
    }
    Semaphore probePermit = probePermitsByMissingTopic.get(event.topic());
    if (probePermit != null && (event.failureCount() == 0 || !probePermit.tryAcquire())) {
      return CompletableFuture.failedFuture(
          new TimeoutException(
              "The last send to topic %s timed out; the topic is missing, or the broker is unreachable"
                  .formatted(event.topic())));
    }
    try {
      return sendRecord(record);
    } finally {
      if (probePermit != null) {
        probePermit.release();
      }
    }
  }

  /**
   * Marks {@code topic} as missing if its metadata is late, so that a retry waits for it instead of
   * a batch with other topics. The first topic is exempt, because it waits for the connection too.
   */
  private void checkNewTopic(String topic) {
    Producer<byte[], byte[]> existing = producer;
    if (existing == null
        || knownTopics.isEmpty()
        || knownTopics.contains(topic)
        || probePermitsByMissingTopic.containsKey(topic)) {
      return;
    }
    boolean hasEnded =
        CompletableFuture.supplyAsync(
                () -> existing.partitionsFor(topic), KafkaPublisher::startLookupThread)
            .handle((partitions, failure) -> true) // The send reports any failure.
            .completeOnTimeout(false, NEW_TOPIC_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .join();
    if (!hasEnded) {
      probePermitsByMissingTopic.putIfAbsent(topic, new Semaphore(1));
    }
  }

  private static void startLookupThread(Runnable lookup) {
    Thread thread = new Thread(lookup, "quorate-kafka-metadata");
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * The producer runs the callback before it returns if it has blocked for the topic's metadata.
   */
  private Future<?> sendRecord(ProducerRecord<byte[], byte[]> record) {
    Producer<byte[], byte[]> existing = producer;
    Thread sender = Thread.currentThread();
    AtomicBoolean hasBlocked = new AtomicBoolean();
    Future<?> result =
        (existing == null ? obtainProducer() : existing)
            .send(
                record,
                (metadata, failure) -> {
                  if (failure instanceof TimeoutException
                      && Thread.currentThread().equals(sender)) {
                    hasBlocked.set(true);
                  }
                });
    if (hasBlocked.get()) {
      probePermitsByMissingTopic.putIfAbsent(record.topic(), new Semaphore(1));
    } else {
      probePermitsByMissingTopic.remove(record.topic());
      knownTopics.add(record.topic());
    }
    return result;
  }

  /** Close the outbox first. Events that are in flight stay stored, and are sent again. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }

  private synchronized Producer<byte[], byte[]> obtainProducer() {
    if (isClosed) {
      throw new IllegalStateException("The KafkaPublisher is closed");
    } else if (producer == null) {
      producer = new KafkaProducer<>(values);
    }
    return producer;
  }

  /** Only the message distinguishes it from an invalid setting. */
  private static boolean isUnresolvedHost(KafkaException failure) {
    String message =
        failure.getCause() instanceof ConfigException cause ? "" + cause.getMessage() : "";
    return message.contains("No resolvable bootstrap urls") || message.contains("Unknown host in");
  }

  private static void requireSetting(Map<String, Object> values, String name, String... allowed) {
    Object value = values.computeIfAbsent(name, absent -> allowed[0]);
    if (!List.of(allowed).contains(value.toString())) {
      throw new IllegalArgumentException(
          "%s must be %s, but is %s".formatted(name, allowed[0], value));
    }
  }
}
