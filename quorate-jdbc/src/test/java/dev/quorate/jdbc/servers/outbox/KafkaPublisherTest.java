package dev.quorate.jdbc.servers.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.outbox.OutboxEvent;
import dev.quorate.jdbc.outbox.kafka.KafkaPublisher;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Open-loop checkouts publish to a real broker, which is killed and restarted. {@code
 * scripts/check-kafka} sets the properties for a long outage or a high rate.
 */
class KafkaPublisherTest {
  private static final int CHECKOUTS_PER_S = Integer.getInteger("kafka.checkoutsPerS", 50);
  private static final int LOAD_S = Integer.getInteger("kafka.loadS", 1);

  /** 0 means no outage. */
  private static final int OUTAGE_S = Integer.getInteger("kafka.outageS", 2);

  private static final int WARM_UP_S = Integer.getInteger("kafka.warmUpS", 0);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TOPIC = "orders";
  private static final int PRODUCT_COUNT = 2_000;
  private static final int EVENTS_PER_CHECKOUT = 5;

  /** {@code number} counts the events of {@code key} in their expected order, from 1. */
  private record Event(String key, long number, long transactionId, long arrivalNanos) {
    byte[] encodePayload() {
      return "%d %d %d %200s".formatted(number, transactionId, arrivalNanos, "").getBytes(UTF_8);
    }

    static Event decodeRecord(ConsumerRecord<String, String> record) {
      long[] fields =
          Arrays.stream(record.value().trim().split(" ")).mapToLong(Long::parseLong).toArray();
      return new Event(record.key(), fields[0], fields[1], fields[2]);
    }
  }

  private final Set<Event> committedEvents = ConcurrentHashMap.newKeySet();
  private final Map<Event, Long> latencyNanosByEvent = new ConcurrentHashMap<>();
  private final AtomicInteger refusalCount = new AtomicInteger();
  private volatile boolean isConsuming = true;

  @Test
  void brokerGetsExactlyTheCommittedEventsInOrder(@TempDir Path directory) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(65);
    try (KafkaBroker broker = new KafkaBroker(directory);
        KafkaPublisher publisher =
            new KafkaPublisher(Map.of("bootstrap.servers", broker.getAddress()));
        WrappedDatabase database = createDatabase();
        Outbox outbox = Outbox.open(database.getInstance().getDataSource())) {
      outbox.startPublisher(publisher);
      Future<Integer> duplicateCount = threads.submit(() -> consumeEvents(broker.getAddress()));
      runLoad(threads, database, outbox, 1);
      waitForCommittedEvents(duplicateCount);
      runLoad(threads, database, outbox, WARM_UP_S);

      long startNanos = System.nanoTime();
      int initialEventCount = committedEvents.size();
      runLoad(threads, database, outbox, LOAD_S);
      if (OUTAGE_S > 0) {
        broker.killBroker();
        int eventCount = committedEvents.size();
        runLoad(threads, database, outbox, OUTAGE_S);
        assertThat(committedEvents).hasSizeGreaterThan(eventCount);
        broker.startBroker();
        runLoad(threads, database, outbox, LOAD_S);
      }
      long endNanos = System.nanoTime();
      waitForCommittedEvents(duplicateCount);
      long drainMs = (System.nanoTime() - endNanos) / 1_000_000;
      await().atMost(TIMEOUT).until(() -> outbox.listBacklogs().isEmpty());
      isConsuming = false;

      System.out.printf(
          "Kafka: %.0f events/s committed, %d refused checkouts, %d duplicates, last event %d ms after the load, %s%n",
          (committedEvents.size() - initialEventCount) * 1e9 / (endNanos - startNanos),
          refusalCount.get(),
          duplicateCount.get(),
          drainMs,
          describeLatencies(startNanos));
      assertThat(latencyNanosByEvent.keySet()).isEqualTo(committedEvents);
    } finally {
      isConsuming = false;
      threads.shutdownNow();
    }
  }

  @Test
  void settingThatCanLoseEventsIsRefused() {
    assertThatThrownBy(
            () -> new KafkaPublisher(Map.of("bootstrap.servers", "127.0.0.1:1", "acks", 1)))
        .hasMessage("acks must be all, but is 1");
  }

  /** It selects the partition by the length of the key. */
  public static final class KeyPartitioner extends RoundRobinPartitioner {
    @Override
    public int partition(
        String topic,
        Object key,
        byte[] keyBytes,
        Object value,
        byte[] valueBytes,
        Cluster cluster) {
      return keyBytes.length % cluster.partitionCountForTopic(topic);
    }
  }

  @Test
  void onlyPartitionerThatSpreadsKeysIsRefused() {
    assertThatThrownBy(() -> createPublisher(RoundRobinPartitioner.class.getName()).close())
        .hasMessageContaining("partitioner.class");
    createPublisher(KeyPartitioner.class).close();
  }

  /** The address names a missing interface, so the JDK asks no name server. */
  @Test
  void hostWithoutAddressFailsOnlyTheSend() {
    OutboxEvent event = new OutboxEvent(new UUID(0, 0), 0, TOPIC, null, new byte[0], 0, null);
    try (KafkaPublisher publisher =
        new KafkaPublisher(Map.of("bootstrap.servers", "[::1%missing]:1"))) {
      assertThatThrownBy(() -> publisher.sendEvent(event).get())
          .hasStackTraceContaining("No resolvable bootstrap urls");
    }
    assertThatThrownBy(() -> new KafkaPublisher(Map.of("bootstrap.servers", "no-port")).close())
        .hasStackTraceContaining("Invalid url");
  }

  @Test
  void onlyRetriesBlockForATopicWithoutMetadata() {
    try (KafkaPublisher publisher =
        new KafkaPublisher(Map.of("bootstrap.servers", "127.0.0.1:1", "max.block.ms", 1))) {
      List<String> expectedMessages =
          List.of("not present in metadata", "The last send", "not present in metadata");
      for (int index = 0; index < expectedMessages.size(); index++) {
        OutboxEvent event =
            new OutboxEvent(new UUID(0, index), 0, TOPIC, null, new byte[0], index / 2, null);
        assertThatThrownBy(() -> publisher.sendEvent(event).get())
            .hasMessageContaining(expectedMessages.get(index));
      }
    }
  }

  @Test
  void firstAttemptDoesNotBlockForAMissingTopicBesideAnExistingOne(@TempDir Path directory)
      throws Exception {
    try (KafkaBroker broker = new KafkaBroker(directory, "auto.create.topics.enable=false");
        Admin admin =
            Admin.create(
                Map.of(
                    "bootstrap.servers",
                    broker.getAddress(),
                    "default.api.timeout.ms",
                    (int) TIMEOUT.toMillis()));
        KafkaPublisher publisher =
            new KafkaPublisher(
                Map.of("bootstrap.servers", broker.getAddress(), "max.block.ms", 30_000))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
      publisher.sendEvent(createEvent(TOPIC, 0)).get();

      assertThatThrownBy(() -> publisher.sendEvent(createEvent("missing", 0)).get())
          .hasMessageContaining("The last send to topic missing");
      publisher.sendEvent(createEvent(TOPIC, 0)).get();

      admin.createTopics(List.of(new NewTopic("missing", 1, (short) 1))).all().get();
      publisher.sendEvent(createEvent("missing", 1)).get();
      publisher.sendEvent(createEvent("missing", 0)).get();
    }
  }

  private static OutboxEvent createEvent(String topic, int failureCount) {
    return new OutboxEvent(new UUID(0, 0), 0, topic, null, new byte[0], failureCount, null);
  }

  private static KafkaPublisher createPublisher(Object partitioner) {
    return new KafkaPublisher(
        Map.of("bootstrap.servers", "127.0.0.1:1", "partitioner.class", partitioner));
  }

  private static WrappedDatabase createDatabase() throws Exception {
    WrappedDatabase database = new WrappedDatabase(Engine.POSTGRESQL);
    database
        .getDatabase()
        .execute("CREATE TABLE product (id INT PRIMARY KEY, sold BIGINT NOT NULL)");
    database
        .getDatabase()
        .execute("INSERT INTO product SELECT generate_series(0, " + PRODUCT_COUNT + "), 0");
    database.getInstance().getPool().setMaximumPoolSize(32);
    return database;
  }

  private void runLoad(
      ExecutorService threads, WrappedDatabase database, Outbox outbox, int durationS)
      throws Exception {
    List<Future<?>> checkouts = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (long index = 0; index < (long) durationS * CHECKOUTS_PER_S; index++) {
      long arrivalNanos = startNanos + index * 1_000_000_000 / CHECKOUTS_PER_S;
      LockSupport.parkNanos(arrivalNanos - System.nanoTime());
      boolean isDeclined = index % 10 == 9;
      checkouts.add(threads.submit(() -> runCheckout(database, outbox, arrivalNanos, isDeclined)));
    }
    for (Future<?> checkout : checkouts) {
      checkout.get();
    }
  }

  /** The first event is ordered by a product's row, and the others within their transaction. */
  private void runCheckout(
      WrappedDatabase database, Outbox outbox, long arrivalNanos, boolean isDeclined) {
    int productId = (int) (PRODUCT_COUNT * Math.pow(ThreadLocalRandom.current().nextDouble(), 2));
    List<Event> events = new ArrayList<>();
    try (GlobalTransaction transaction = database.getInstance().getClient().begin(TIMEOUT)) {
      try (Connection connection = database.getInstance().getDataSource().getConnection();
          PreparedStatement update =
              connection.prepareStatement("UPDATE product SET sold = sold + 1 WHERE id = ?");
          PreparedStatement query =
              connection.prepareStatement("SELECT sold FROM product WHERE id = ?")) {
        connection.setAutoCommit(false);
        update.setInt(1, productId);
        update.executeUpdate();
        query.setInt(1, productId);
        try (ResultSet row = query.executeQuery()) {
          row.next();
          events.add(
              new Event("product-" + productId, row.getLong(1), transaction.getId(), arrivalNanos));
        }
        for (int number = 1; number < EVENTS_PER_CHECKOUT; number++) {
          events.add(new Event("order-" + transaction, number, transaction.getId(), arrivalNanos));
        }
        for (Event event : events) {
          outbox.publishOnCommit(connection, TOPIC, event.key(), event.encodePayload());
        }
        connection.commit();
      }
      if (!isDeclined) {
        transaction.commit();
        committedEvents.addAll(events);
      }
    } catch (SQLException conflict) {
      assertThat(conflict.getSQLState()).as(conflict.toString()).isEqualTo("40001");
      refusalCount.incrementAndGet();
    }
  }

  /** Checks the order of the first deliveries, and returns the number of the others. */
  private int consumeEvents(String address) {
    Set<String> eventIds = new HashSet<>();
    Map<String, Long> numbersByKey = new HashMap<>();
    int duplicateCount = 0;
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", address, "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, 4).mapToObj(index -> new TopicPartition(TOPIC, index)).toList());
      while (isConsuming) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
          byte[] id = record.headers().lastHeader(KafkaPublisher.EVENT_ID_HEADER).value();
          if (eventIds.add(new String(id, UTF_8))) {
            Event event = Event.decodeRecord(record);
            assertThat(event.number())
                .as("%s", event)
                .isEqualTo(numbersByKey.merge(event.key(), 1L, Long::sum));
            latencyNanosByEvent.put(event, System.nanoTime() - event.arrivalNanos());
          } else {
            duplicateCount++;
          }
        }
      }
    }
    return duplicateCount;
  }

  private void waitForCommittedEvents(Future<?> consumer) throws Exception {
    await()
        .atMost(TIMEOUT)
        .until(() -> consumer.isDone() || latencyNanosByEvent.size() >= committedEvents.size());
    if (consumer.isDone()) {
      consumer.get();
    }
  }

  private String describeLatencies(long startNanos) {
    long[] sortedMs =
        latencyNanosByEvent.entrySet().stream()
            .filter(entry -> entry.getKey().arrivalNanos() >= startNanos)
            .mapToLong(entry -> entry.getValue() / 1_000_000)
            .sorted()
            .toArray();
    return "arrival to consumer p50 %d ms, p99 %d ms"
        .formatted(sortedMs[sortedMs.length / 2], sortedMs[sortedMs.length * 99 / 100]);
  }
}
