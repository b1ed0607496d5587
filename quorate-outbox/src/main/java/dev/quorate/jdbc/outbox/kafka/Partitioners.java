package dev.quorate.jdbc.outbox.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.slf4j.LoggerFactory;

/** Kafka keeps the order of a key only within one partition. */
final class Partitioners {
  /** It changes the partition only between batches, which a trial does not show. */
  private static final String STICKY_CLASS_NAME =
      "org.apache.kafka.clients.producer.UniformStickyPartitioner";

  private static final String TOPIC = "quorate-partitioner-check";
  private static final int PARTITION_COUNT = 16;
  private static final int RECORD_COUNT = 64;

  private Partitioners() {}

  /** Throws {@link IllegalArgumentException} if the partitioner spreads the records of one key. */
  static void checkPartitioner(ProducerConfig config) {
    try (Partitioner partitioner =
        config.getConfiguredInstance(ProducerConfig.PARTITIONER_CLASS_CONFIG, Partitioner.class)) {
      if (partitioner != null
          && (partitioner.getClass().getName().equals(STICKY_CLASS_NAME)
              || spreadsKey(partitioner))) {
        throw new IllegalArgumentException(
            "partitioner.class must select the partition by the key, but %s does not"
                .formatted(partitioner.getClass().getName()));
      }
    }
  }

  private static boolean spreadsKey(Partitioner partitioner) {
    Node[] nodes = {new Node(0, "localhost", 0)};
    List<PartitionInfo> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new PartitionInfo(TOPIC, index, nodes[0], nodes, nodes))
            .toList();
    Cluster cluster = new Cluster(TOPIC, List.of(nodes), partitions, Set.of(), Set.of());
    byte[] key = "1".getBytes(UTF_8);
    try {
      return IntStream.range(0, RECORD_COUNT)
              .mapToObj(index -> Integer.toString(index).getBytes(UTF_8))
              .map(value -> partitioner.partition(TOPIC, key, key, value, value, cluster))
              .distinct()
              .count()
          > 1;
    } catch (RuntimeException failure) {
      LoggerFactory.getLogger(KafkaPublisher.class)
          .warn("partitioner.class could not be checked for the order of a key", failure);
      return false;
    }
  }
}
