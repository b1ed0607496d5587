package dev.quorate.testkit.participant.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchIntervalTest {
  private static final long MS = 1_000_000;

  private final BatchInterval interval = new BatchInterval(2 * MS, 1_000, 3_000);
  private long nowNanos;

  @Test
  void intervalFollowsTheRate() {
    assertThat(recordForTwoSeconds(1)).isZero();
    assertThat(recordForTwoSeconds(2)).isBetween(MS * 9 / 10, MS);
    assertThat(recordForTwoSeconds(100)).isEqualTo(2 * MS);
  }

  @Test
  void senderThatWasIdleSoonStopsWaiting() {
    recordForTwoSeconds(10);

    assertThat(interval.recordBatch(1, nowNanos + 2_000 * MS)).isZero();
  }

  private long recordForTwoSeconds(int itemsPerMs) {
    long intervalNanos = -1;
    for (long endNanos = nowNanos + 2_000 * MS; nowNanos < endNanos; nowNanos += MS) {
      intervalNanos = interval.recordBatch(itemsPerMs, nowNanos);
    }
    return intervalNanos;
  }
}
