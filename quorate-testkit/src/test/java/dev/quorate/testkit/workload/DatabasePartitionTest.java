package dev.quorate.testkit.workload;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatabasePartitionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 | distribution = "uniform"                                     | same:0 | has fewer databases
          2 | distribution = "zipf", exponent = 2                          | same:0 | favor few databases
          2 | distribution = "hot_set", hot_share = 0.5, hot_row_count = 1 | same:0 | favor few databases
          2 | distribution = "uniform"                                     | pair:0 | spans databases
          """)
  void workloadThatCannotBeSplitIsRefused(
      int partitionCount, String distribution, String key, String expectedReason) {
    String text =
        """
      name = "partitioned"
      seed = 1
      warmup_s = 0
      [load]
      phases = [{ duration_s = 1, rate_per_s = 100 }]
      [topology]
      replicas_per_group = 3
      stock = { databases = 4, instances = 8 }
      [keys]
      stock = { service = "stock", row_count = 100, %s }
      [[transaction]]
      name = "sale"
      branches = [
        { table = "stock", statement = "counter_delta", delta = -1 },
        { table = "stock", statement = "counter_delta", delta = 1, key = "%s" },
      ]
      """
            .formatted(distribution, key);
    Workload workload = new WorkloadSource(text, 1, null, null, null).parseWorkload();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> DatabasePartition.checkWorkload(workload, partitionCount))
        .withMessageContaining(expectedReason);
  }
}
