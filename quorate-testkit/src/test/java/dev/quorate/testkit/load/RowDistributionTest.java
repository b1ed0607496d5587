package dev.quorate.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.quorate.testkit.workload.KeyDistribution;
import dev.quorate.testkit.workload.Service;
import dev.quorate.testkit.workload.Table;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowDistributionTest {
  private static final int ROW_COUNT = 40;
  private static final int DATABASE_COUNT = 3;
  private static final int DRAW_COUNT = 100_000;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.5, 1, 1.2, 3, 100})
  void zipfDrawsFollowThePowerLaw(double exponent) {
    assertFrequencies(
        new KeyDistribution.Zipf(exponent),
        0,
        IntStream.rangeClosed(1, ROW_COUNT)
            .mapToDouble(rank -> Math.pow(rank, -exponent))
            .toArray());
  }

  @Test
  void uniformDrawsAreEquallyFrequent() {
    assertFrequencies(
        new KeyDistribution.Uniform(),
        0,
        IntStream.range(0, ROW_COUNT).mapToDouble(_ -> 1).toArray());
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "999, 0", "1000, 6", "6500, 36"})
  void hotSetAdvancesByItsSizeAndWrapsAround(long offsetMs, int firstHotRow) {
    double[] weights =
        IntStream.range(0, ROW_COUNT)
            .mapToDouble(
                row -> Math.floorMod(row - firstHotRow, ROW_COUNT) < 6 ? 0.9 / 6 : 0.1 / 34)
            .toArray();
    assertFrequencies(new KeyDistribution.MovingHotSet(0.9, 6, 1_000), offsetMs, weights);
  }

  /** Checks the stated probabilities, the draws of any row, and the draws within database 1. */
  private static void assertFrequencies(KeyDistribution keys, long offsetMs, double[] weights) {
    Table table =
        new Table(
            0,
            "stock",
            new Service(0, "stock", DATABASE_COUNT, DATABASE_COUNT),
            ROW_COUNT,
            keys,
            0,
            OptionalLong.empty());
    RowDistribution distribution = RowDistribution.create(table);
    RandomGenerator random = new SplittableRandom(1);
    double[] frequencies = new double[ROW_COUNT];
    double[] databaseFrequencies = new double[ROW_COUNT];
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      frequencies[(int) distribution.drawRow(random, offsetMs)] += 1.0 / DRAW_COUNT;
      databaseFrequencies[(int) distribution.drawRow(random, offsetMs, 1)] += 1.0 / DRAW_COUNT;
    }
    double totalWeight = Arrays.stream(weights).sum();
    double databaseWeight =
        IntStream.range(0, ROW_COUNT)
            .filter(row -> row % DATABASE_COUNT == 1)
            .mapToDouble(row -> weights[row])
            .sum();
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(distribution.getProbability(row, offsetMs))
          .isCloseTo(weights[row] / totalWeight, within(1e-9));
      assertThat(frequencies[row]).isCloseTo(weights[row] / totalWeight, within(0.005));
      assertThat(databaseFrequencies[row])
          .isCloseTo(row % DATABASE_COUNT == 1 ? weights[row] / databaseWeight : 0, within(0.005));
    }
  }
}
