package dev.quorate.testkit.participant.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.Workload;
import dev.quorate.testkit.workload.WorkloadSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LoopAssignmentTest {
  private static final int LOOP_COUNT = 30;

  @Test
  void equallyBusyDatabasesOfOneServiceGetDifferentLoops() throws Exception {
    Workload workload =
        WorkloadSource.fromText(Files.readString(Path.of("../workloads/checkout.toml")))
            .parseWorkload();
    Catalog catalog = new Catalog(workload);

    Map<Catalog.Database, Integer> loopIndexes =
        LoopAssignment.assignLoops(workload, catalog.listDatabases(), LOOP_COUNT);

    assertThat(catalog.listDatabases())
        .extracting(database -> database.service().name() + " on " + loopIndexes.get(database))
        .doesNotHaveDuplicates();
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
