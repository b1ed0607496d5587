package dev.quorate.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.DatabasePartition;
import dev.quorate.testkit.workload.WorkloadSource;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TransactionPlannerTest {
  private static final int SALE = 0;
  private static final int REFUND = 1;
  private static final String WORKLOAD =
      """
      name = "plans"
      seed = 1
      duration_s = 2
      warmup_s = 0
      [load]
      phases = [
        { duration_s = 1, rate_per_s = 100, weights = { sale = 1 } },
        { duration_s = 1, rate_per_s = 100, weights = { refund = 1 } },
      ]
      [topology]
      replicas_per_group = 3
      order = { databases = 2, instances = 4 }
      stock = { databases = 3, instances = 6 }
      [keys]
      orders = { service = "order", distribution = "unique" }
      stock = { service = "stock", row_count = 12, distribution = "zipf", exponent = 8 }
      [[transaction]]
      name = "sale"
      weight = 1
      business_rollback_share = 0.2
      abandoned_share = 0.1
      branches = [
        { table = "orders", statement = "insert", rows = 2 },
        { table = "stock", statement = "counter_delta", rows = [1, 9], delta = -1 },
        { table = "stock", statement = "counter_delta", key = "pair:1", delta = 1 },
      ]
      [[transaction]]
      name = "refund"
      weight = 1
      source_transaction = "sale"
      branches = [{ table = "orders", statement = "delete", key = "source:0" }]
      """;

  @Property(seed = "1", tries = 20)
  void seedDeterminesThePlans(@ForAll long seed) {
    assertThat(planSales(seed, 0, 50))
        .isEqualTo(planSales(seed, 0, 50))
        .isNotEqualTo(planSales(seed + 1, 0, 50));
  }

  @Property(seed = "1", tries = 20)
  void branchesHaveDistinctRowsOfTheirDatabase(@ForAll long seed) {
    Catalog catalog = createCatalog(seed);
    for (TransactionPlan plan : planSales(seed, 0, 50)) {
      for (TransactionPlan.PlannedBranch branch : plan.branches()) {
        BranchWrite write = branch.write();
        assertThat((List<Long>) write.rows())
            .doesNotHaveDuplicates()
            .allMatch(
                row ->
                    catalog.getDatabaseIndex(catalog.getTable(write.tableIndex()), row)
                        == write.databaseIndex());
      }
      assertThat(
              plan.branches().stream()
                  .skip(2)
                  .flatMap(branch -> branch.write().rows().longStream().mapToObj(row -> row ^ 1)))
          .containsExactlyInAnyOrderElementsOf(plan.rowsByEntry().get(1));
    }
  }

  @Test
  void generatorsNeverShareUniqueKeysOrValues() {
    List<BranchWrite> inserts =
        Stream.concat(planSales(1, 0, 500).stream(), planSales(1, 1, 500).stream())
            .map(plan -> plan.branches().getFirst().write())
            .toList();

    assertThat(inserts.stream().flatMap(write -> write.rows().longStream().boxed()))
        .hasSize(2_000)
        .doesNotHaveDuplicates();
    assertThat(inserts).extracting(BranchWrite::operand).doesNotHaveDuplicates();
  }

  @Test
  void endingsFollowTheirSharesAndTheFirstRowIsHot() {
    List<TransactionPlan> plans = planSales(1, 0, 5_000);

    assertThat(plans.stream().filter(plan -> plan.ending() == Ending.ABANDON).count())
        .isBetween(420L, 580L);
    assertThat(plans.stream().filter(plan -> plan.ending() == Ending.ROLLBACK).count())
        .isBetween(900L, 1_100L);
    assertThat(plans)
        .allMatch(
            plan ->
                plan.isHot()
                    == (plan.rowsByEntry().get(1).contains(0)
                        || plan.rowsByEntry().get(2).contains(0)));
  }

  @Test
  void hotResourceIsTheDatabaseOfAHotRowThatIsNotReservable() {
    Catalog catalog = createCatalog(1);
    var exclusive = new HotResources(catalog, new ParticipantSettings(false, false));
    var reservable = new HotResources(catalog, new ParticipantSettings(true, false));

    for (TransactionPlan plan : planSales(1, 0, 500)) {
      assertThat(reservable.findResource(plan)).isNull();
      assertThat(exclusive.findResource(plan) != null).isEqualTo(plan.isHot());
      if (plan.isHot()) {
        assertThat(exclusive.findResource(plan)).asString().startsWith("stock");
      }
    }
  }

  @Test
  void eachCommittedSourceIsSelectedOnce() {
    Catalog catalog = createCatalog(1);
    SourcePool sources = new SourcePool(catalog.getWorkload());
    List<TransactionPlan> sales = planSales(1, 0, 10);
    sales.forEach(sources::addCommitted);
    TransactionPlanner planner =
        new TransactionPlanner(catalog, sources, DatabasePartition.ALL, 1, 2);

    List<TransactionPlan> refunds =
        Stream.generate(() -> planner.planTransaction(createMix(catalog, REFUND), 0))
            .limit(11)
            .toList();

    assertThat(refunds.stream().limit(10).map(plan -> plan.rowsByEntry().getFirst()))
        .containsExactlyInAnyOrderElementsOf(
            sales.stream().map(plan -> plan.rowsByEntry().getFirst()).toList());
    assertThat(refunds.getLast().lacksSource()).isTrue();
  }

  @Test
  void onlyTheLongestDelayOfConcurrentBranchesIsScripted() {
    BranchWrite write = planSales(1, 0, 1).getFirst().branches().getFirst().write();
    List<TransactionPlan.PlannedBranch> branches =
        List.of(
            new TransactionPlan.PlannedBranch(write, 10, 20, true, false),
            new TransactionPlan.PlannedBranch(write, 25, 0, true, false),
            new TransactionPlan.PlannedBranch(write, 100, 0, false, false),
            new TransactionPlan.PlannedBranch(write, 0, 200, true, false));

    assertThat(
            new TransactionPlan(0, 0, 0, false, 1, Ending.COMMIT, 4, false, branches, List.of())
                .sumDelaysUs())
        .isEqualTo(230);
  }

  private static List<TransactionPlan> planSales(long seed, int generatorIndex, int count) {
    Catalog catalog = createCatalog(seed);
    TransactionPlanner planner =
        new TransactionPlanner(
            catalog,
            new SourcePool(catalog.getWorkload()),
            DatabasePartition.ALL,
            generatorIndex,
            2);
    TrafficMix mix = createMix(catalog, SALE);
    return Stream.generate(() -> planner.planTransaction(mix, 0)).limit(count).toList();
  }

  private static TrafficMix createMix(Catalog catalog, int phaseIndex) {
    return new TrafficMix(
        catalog.getWorkload(), catalog.getWorkload().phases().get(phaseIndex), phaseIndex);
  }

  private static Catalog createCatalog(long seed) {
    return new Catalog(new WorkloadSource(WORKLOAD, 1, null, null, seed).parseWorkload());
  }
}
