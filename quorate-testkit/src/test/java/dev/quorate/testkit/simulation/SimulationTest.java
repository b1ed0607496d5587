package dev.quorate.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.LoggerFactory;

/** The quick set of seeds. Reproduce a failure with {@code quorate simulate --seed N --trace}. */
class SimulationTest {
  private static final int SEED_COUNT = 500;
  private static final Logger LOGGER = (Logger) LoggerFactory.getLogger("dev.quorate");

  @BeforeAll
  static void disableLogging() {
    LOGGER.setLevel(Level.OFF);
  }

  @AfterAll
  static void restoreLogging() {
    LOGGER.setLevel(null);
  }

  @Test
  void fixedSeedsKeepEveryInvariant() {
    List<SimulationResult> results = new ArrayList<>();
    int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());
    SeedRunner.runSeeds(1, SEED_COUNT, threadCount, results::add);

    assertThat(results).hasSize(SEED_COUNT);
    assertThat(results.stream().filter(result -> result.failure().isPresent())).isEmpty();
    // A system that commits nothing would keep every invariant too.
    assertThat(results.stream().mapToInt(SimulationResult::commitCount).sum())
        .isGreaterThan(10 * SEED_COUNT);
    assertThat(results.stream().mapToInt(SimulationResult::faultCount).sum())
        .isGreaterThan(5 * SEED_COUNT);
  }

  /** The bottleneck is a queue of the application, and each write of the log takes 16 ms. */
  @Test
  void overloadKeepsGoodputWithHighNetworkLatency() {
    assertThat(Simulation.runSeed(9_300_875, null).failure()).isEmpty();
  }

  /** See journal/testing/combined-simulation.md. */
  @Test
  void moveRepairsAResourceWhoseBackupInterruptedAMove() {
    assertThat(Simulation.runCombinedSeed(49_005_338, null).failure()).isEmpty();
  }

  @Test
  void instanceFindsARepairedResource() {
    assertThat(Simulation.runCombinedSeed(49_018_589, null).failure()).isEmpty();
  }

  @Test
  void lossOfAnInstallationJustBeforeItsLeaderStopsIsAttributed() {
    assertThat(Simulation.runCombinedSeed(61_014_781, null).failure()).isEmpty();
  }

  @Test
  void lossOfAnInstallationDuringALeadershipTransferIsAttributed() {
    assertThat(Simulation.runCombinedSeed(62_006_604, null).failure()).isEmpty();
  }

  /** The simulated network delivers a frame to a restarted process, which no connection can. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void frameThatPrecedesARestoreIsDropped() {
    assertThat(Simulation.runCombinedSeed(63_010_086, null).failure()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void seedReproducesItsRun(long seed) {
    List<String> trace = new ArrayList<>();
    SimulationResult traced = Simulation.runSeed(seed, trace::add);

    assertThat(Simulation.runSeed(seed, null)).isEqualTo(traced);
    assertThat(trace).anyMatch(line -> line.contains("start of the fault-free phase"));
  }
}
