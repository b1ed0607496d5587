package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingTest {
  @ParameterizedTest
  @CsvSource({
    "0, 2500, 0, 0",
    "20, 200, 0, 100",
    "100, 0, 0, 250",
    "100, 500, 0, 250",
    "100, 1250, 50, 312",
    "50, 2500, 50, 250",
    "100, 2500, 100, 500"
  })
  void waitsFollowTheLoadAndTheRoundTrip(
      int loadLevel, int roundTripUs, int expectedBatchLevel, long expectedIntervalUs) {
    assertThat(Batching.computeBatchLevel(loadLevel, roundTripUs, 2_500))
        .isEqualTo(expectedBatchLevel);
    assertThat(Batching.computeTurnIntervalNanos(loadLevel, roundTripUs))
        .isEqualTo(1_000 * expectedIntervalUs);
  }

  @ParameterizedTest
  @CsvSource({"25000, 0", "32500, 50", "40000, 100", "2000000000, 100"})
  void saturatedLoopHoldsFramesOnAFastNetwork(int requestsPerLoopPerS, int expectedBatchLevel) {
    assertThat(Batching.computeBatchLevel(100, 100, requestsPerLoopPerS))
        .isEqualTo(expectedBatchLevel);
  }
}
