package dev.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.ContentionRun.Result;
import dev.quorate.coordinator.ContentionRun.Step;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contended parts of the deadlock and flash sale workloads, by consensus round time in ms. */
class ContentionTest {
  private static final int CONTENDED_ROW_COUNT = 16;
  private static final int DURATION_S = 4;

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 1.5})
  void oppositeLockOrdersMostlyCommitAtSustainableRate(double roundMs) {
    Result result = run(roundMs, 1_000, ContentionTest::drawOppositeOrders);

    assertThat(result.commitShare()).isGreaterThan(0.95);
    assertThat(result.p99Ms()).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 3})
  void oppositeLockOrdersDoNotCollapseInOverload(double roundMs) {
    Result result = run(roundMs, 5_000, ContentionTest::drawOppositeOrders);

    assertThat(result.commitsPerS()).isGreaterThan(200);
    assertThat(result.p99Ms()).isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.9})
  void hotRowCommitsAtItsCapacityAndRefusesTheRestEarly(double roundMs) {
    Result result = run(roundMs, 5_000, ContentionTest::drawSale);

    // The row is held for five rounds: two acquires, the two entries of a commit, and the release.
    // Messages and local commits add 2.2 ms, and 3% of the holders roll back.
    assertThat(result.commitsPerS()).isGreaterThan(0.97 * 1_000 / (5 * roundMs + 2.2));
    assertThat(result.p99Ms()).isLessThan(500);
  }

  /** A row that is written last is held for two rounds instead of three. */
  @Test
  void beginInTheGroupOfAHotRowSavesTheRoundOfItsRelease() {
    double otherGroupPerS = measureSingleRowRate(/* isNamedByBegin= */ false);

    assertThat(measureSingleRowRate(/* isNamedByBegin= */ true))
        .isGreaterThan(1.3 * otherGroupPerS);
  }

  private static double measureSingleRowRate(boolean isNamedByBegin) {
    return run(3, 500, _ -> List.of(new Step("stock", 0, 0, isNamedByBegin))).commitsPerS();
  }

  static List<Step> drawOppositeOrders(RandomGenerator random) {
    boolean isStockFirst = random.nextBoolean();
    return List.of(
        new Step(isStockFirst ? "stock" : "wallet", random.nextInt(CONTENDED_ROW_COUNT), 0),
        new Step(
            isStockFirst ? "wallet" : "stock",
            random.nextInt(CONTENDED_ROW_COUNT),
            random.nextDouble(1, 5)));
  }

  static List<Step> drawSale(RandomGenerator random) {
    return List.of(
        new Step("order", random.nextInt(Integer.MAX_VALUE), 0),
        new Step("stock", 0, 0),
        new Step("wallet", random.nextInt(Integer.MAX_VALUE), 0),
        new Step("shipping", random.nextInt(Integer.MAX_VALUE), 0));
  }

  private static Result run(
      double roundMs, int ratePerS, Function<RandomGenerator, List<Step>> steps) {
    return ContentionRun.run(new TimedCluster(roundMs, 1), ratePerS, DURATION_S, steps);
  }
}
