package dev.quorate.client.core;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameIntervalTest {
  @ParameterizedTest
  @CsvSource({
    // maxBatchDelayUs, callsPerS, roundTripUs, expectedUs
    "2000, 50, 3000, 0",
    "2000, 10000, 30, 2000",
    "2000, 1000, 1500, 6000",
    "2000, 1000, 50000, 8000",
    "0, 10000, 3000, 0"
  })
  void intervalFollowsRateAndRoundTrip(
      long maxBatchDelayUs, int callsPerS, long roundTripUs, long expectedUs) {
    FrameInterval interval = new FrameInterval(MICROSECONDS.toNanos(maxBatchDelayUs));
    long intervalNanos = 0;
    for (long callIndex = 0; callIndex < 3L * callsPerS; callIndex++) {
      long nowNanos = SECONDS.toNanos(callIndex) / callsPerS;
      intervalNanos = interval.recordFrame(1, MICROSECONDS.toNanos(roundTripUs), nowNanos);
    }

    assertThat(intervalNanos).isEqualTo(MICROSECONDS.toNanos(expectedUs));
  }
}
