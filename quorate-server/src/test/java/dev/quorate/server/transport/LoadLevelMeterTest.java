package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadLevelMeterTest {
  private final LoadLevelMeter meter = new LoadLevelMeter();

  @ParameterizedTest
  @CsvSource({"0, 0", "2000, 0", "6000, 50", "10000, 100", "1000000, 100"})
  void levelRisesWithinOneInterval(int requestsPerS, int expectedLevel) {
    assertThat(runInterval(requestsPerS)).isEqualTo(expectedLevel);
  }

  @Test
  void levelOutlastsAStallAndThenFalls() {
    runInterval(20_000);
    assertThat(runInterval(0)).isEqualTo(100);

    for (int index = 0; index < 10; index++) {
      runInterval(600);
    }
    assertThat(meter.getLevel()).isZero();
  }

  private int runInterval(int requestsPerS) {
    meter.recordRequests(requestsPerS / 10);
    meter.updateLevel(100_000_000);
    return meter.getLevel();
  }
}
