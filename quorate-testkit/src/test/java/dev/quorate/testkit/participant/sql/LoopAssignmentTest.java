package dev.quorate.testkit.participant.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.Workload;
import dev.quorate.testkit.workload.WorkloadSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LoopAssignmentTest {
  private static final int LOOP_COUNT = 30;

  /** For checkout.toml: thousands of branches per second, times their cost, per database. */
  private static final Map<String, Double> EXPECTED_COSTS_BY_SERVICE =
      Map.of(
          "order", 40 * 5.0 / 30,
          "stock", 40 * 6.5 / 30,
          "wallet", 40 * 6.0 / 30,
          "coupon", 12 * 6.0 / 9,
          "shipping", 28 * 5.0 / 21);

  @ParameterizedTest
  @ValueSource(ints = {16, 17, 18, 19, 20, LOOP_COUNT})
  void busiestLoopIsWithinTwoPercentOfTheMean(int loopCount) throws Exception {
    Workload workload =
        WorkloadSource.fromText(Files.readString(Path.of("../workloads/checkout.toml")))
            .parseWorkload();
    Catalog catalog = new Catalog(workload);

    Map<Catalog.Database, Integer> loopIndexes =
        LoopAssignment.assignLoops(workload, catalog.listDatabases(), loopCount);

    double[] loopCosts = new double[loopCount];
    loopIndexes.forEach(
        (database, loopIndex) ->
            loopCosts[loopIndex] += EXPECTED_COSTS_BY_SERVICE.get(database.service().name()));
    DoubleSummaryStatistics statistics = Arrays.stream(loopCosts).summaryStatistics();
    assertThat(statistics.getMax()).isLessThan(1.02 * statistics.getAverage());
  }

  @Test
  void databaseOfTheHotRowSharesItsLoopWithNoOther() throws Exception {
    Workload workload =
        WorkloadSource.fromText(Files.readString(Path.of("../workloads/flash_sale.toml")))
            .parseWorkload();
    Catalog catalog = new Catalog(workload);
    Map<Catalog.Database, Integer> loopIndexes =
        LoopAssignment.assignLoops(workload, catalog.listDatabases(), LOOP_COUNT);

    assertThat(loopIndexes).containsOnlyKeys(catalog.listDatabases());
    assertThat(loopIndexes.values().stream().distinct()).hasSize(LOOP_COUNT);
    assertThat(catalog.listDatabases())
        .filteredOn(
            database -> Collections.frequency(loopIndexes.values(), loopIndexes.get(database)) == 1)
        .extracting(database -> database.name().value())
        .containsExactly("stock-00");
  }
}
