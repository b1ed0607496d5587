package dev.quorate.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  private static final Path WORKLOAD_DIRECTORY = Path.of("..", "workloads");

  @Test
  void everyShippedWorkloadIsValid() throws IOException {
    try (Stream<Path> files = Files.walk(WORKLOAD_DIRECTORY)) {
      assertThat(files.filter(file -> file.toString().endsWith(".toml")))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(
                          WorkloadSource.fromText(WorkloadSource.readText(file))
                              .parseWorkload()
                              .getDurationMs())
                      .isPositive());
    }
  }

  @Test
  void scaleRoundsUpAndSparesUnscaledEntries() {
    Workload workload =
        new WorkloadSource(readWorkload("flash_sale.toml"), 0.1, null, null, null).parseWorkload();

    assertThat(workload.services())
        .contains(
            new Service(0, "order", 3, 10),
            new Service(3, "coupon", 1, 3),
            new Service(4, "shipping", 3, 7));
    assertThat(workload.tables())
        .extracting(Table::rowCount)
        .containsExactly(0L, 600_000L, 2_000_000L, 800_000L, 0L, 1L);
    assertThat(workload.phases().get(1).ratesPerS())
        .containsExactly(1050.0, 1400.0, 1050.0, 5000.0);
    assertThat(workload.phases().get(0).ratesPerS().getLast()).isZero();
    assertThat(workload.expectations().subsets().get(2).limits())
        .containsEntry(Subset.Metric.MIN_COMMITS_PER_S, 150.0);
  }

  @Test
  void overridesReplaceRateDurationAndSeed() {
    Workload workload =
        new WorkloadSource(readWorkload("checkout.toml"), 0.5, 700.0, 10.0, 99L).parseWorkload();

    assertThat(workload.phases().getFirst().getRatePerS()).isCloseTo(700, within(1e-9));
    assertThat(workload.getDurationMs()).isEqualTo(10_000);
    assertThat(workload.warmupMs()).isEqualTo(5_000);
    assertThat(workload.seed()).isEqualTo(99);
  }

  @Test
  void outcomeRetentionIsOptional() {
    assertThat(
            WorkloadSource.fromText(readWorkload("soak.toml")).parseWorkload().outcomeRetention())
        .hasSeconds(30);
    assertThat(
            WorkloadSource.fromText(readWorkload("checkout.toml"))
                .parseWorkload()
                .outcomeRetention())
        .isNull();
  }

  @Test
  void thinkTimePrecedesEveryBranchButTheFirst() {
    List<Branch> branches =
        WorkloadSource.fromText(readWorkload("mixed_faults.toml"))
            .parseWorkload()
            .transactionTypes()
            .getFirst()
            .branches();

    assertThat(branches)
        .extracting(Branch::thinkTime)
        .containsExactly(
            DurationRange.ZERO, new DurationRange(0, 2_000), new DurationRange(0, 2_000));
  }

  @Test
  void branchOverridesTheConcurrencyOfItsTransaction() {
    String toml =
        readWorkload("checkout_concurrent.toml")
            .replace("delta = -25", "delta = -25, concurrent = false");

    assertThat(WorkloadSource.fromText(toml).parseWorkload().transactionTypes().get(1).branches())
        .extracting(Branch::isConcurrent)
        .containsExactly(true, true, false, true);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      seed = 7                  | sead = 7                  | sead: unknown field
      warmup_s = 30             | warmup_s = 90             | warmup_s: must be less than the duration
      rate_per_s = 40000        | rate_per_s = -1           | load.phases[0].rate_per_s: expected a number
      rate_per_s = 40000        | rate_per_s = 1, weights = { basik = 1 } | load.phases[0].weights.basik: unknown field
      duration_s = 90,          | duration_s = 80,          | duration_s: must equal the sum of the phases
      instances = 30            | instances = 3             | topology.coupon.instances: expected an integer in 9..
      , exponent = 0.5          | ``                        | keys.stock.exponent: required field is missing
      "uniform"                 | "normal"                  | keys.coupon.distribution: expected one of
      name = "shipped"          | name = "basic"            | transaction[1].name: duplicate
      rows = [1, 2]             | rows = [2, 1]             | transaction[0].branches[1].rows: expected a range
      rows = [1, 2]             | key = "same:1"            | transaction[0].branches[1].key: branch 1 does not precede
      rows = [1, 2]             | key = "source:0"          | transaction[0].branches[1].key: needs a source_transaction
      table = "wallet"          | table = "stock"           | transaction[0].branches[2].service: table "stock" belongs to
      "wallet", table = "wallet" | "stock", table = "stock", concurrent = true | transaction[0].branches[2].table: the concurrent branch 1
      share = 0.03              | share = 3                 | transaction[0].business_rollback_share: expected a number in 0.0..1.0
      instance:stock.0          | instance:stock.100        | fault[1].target: expected an index in 0..99
      target = "leader"         | target = "leader:nothing" | fault[0].target: unknown table
      kind = "kill"             | kind = "empty_disk"       | fault[1].target: empty_disk applies to coordinators only
      select = "all"            | select = "most"           | expect.subset[0].select: expected all
      max_outage_ms             | max_outage_s              | expect.max_outage_s: unknown field
      [load]                    | [load                     | invalid TOML at line
      """)
  void errorNamesTheField(String original, String replacement, String expectedMessage) {
    String toml = readWorkload("checkout_faults.toml").replace(original, replacement);

    assertThatThrownBy(() -> WorkloadSource.fromText(toml).parseWorkload())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Property(seed = "1", tries = 100)
  void scaledTopologyCanFailOverAndContainsItsFaultTargets(
      @ForAll @IntRange(min = 1, max = 300) int scalePercent) {
    String toml =
        readWorkload("checkout_faults.toml")
            .replace("instance:stock.0", "instance:stock.99")
            .replace("at_s = 40", "at_s = [35, 45]");
    WorkloadSource source = new WorkloadSource(toml, scalePercent / 100.0, null, null, null);

    Workload workload = source.parseWorkload();

    assertThat(workload).isEqualTo(source.parseWorkload());
    assertThat(workload.services())
        .allMatch(
            service ->
                service.databaseCount() >= 1
                    && service.instanceCount() >= 2 * service.databaseCount());
    assertThat(workload.faults().getFirst().atMs()).isBetween(35_000L, 45_000L);
    FaultTarget.Instance target = (FaultTarget.Instance) workload.faults().getLast().target();
    assertThat(target.instanceIndex()).isLessThan(target.service().instanceCount());
  }

  private static String readWorkload(String name) {
    return WorkloadSource.readText(WORKLOAD_DIRECTORY.resolve(name));
  }
}
