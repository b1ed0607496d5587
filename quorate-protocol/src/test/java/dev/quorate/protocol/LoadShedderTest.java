package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final LoadShedder shedder = new LoadShedder(10);
  private long nowMs;

  @Test
  void pauseIsNotCongestion() {
    assertThat(countAdmissions(100, 1)).isEqualTo(100);
    nowMs += 5_000;

    assertThat(countAdmissions(200, 5_000)).isEqualTo(200);
    assertThat(countAdmissions(100, 1)).isEqualTo(100);
  }

  @Test
  void standingDelayLeavesTheMinimumRateUntilItFalls() {
    assertThat(countAdmissions(300, 100)).isEqualTo(300);
    assertThat(countAdmissions(500, 100)).isEqualTo(50);
    assertThat(countAdmissions(100, 1)).isEqualTo(100);
  }

  @Test
  void delayThatReturnsSoonIsShedAtOnce() {
    countAdmissions(400, 100);
    countAdmissions(100, 1);
    assertThat(countAdmissions(100, 100)).isEqualTo(10);

    countAdmissions(1_000, 1);
    assertThat(countAdmissions(100, 100)).isEqualTo(100);
  }

  /** Offers one transaction per millisecond. */
  private int countAdmissions(int durationMs, long delayMs) {
    int admissionCount = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      shedder.recordDelay(delayMs, nowMs);
      admissionCount += shedder.tryAdmit(nowMs) ? 1 : 0;
    }
    return admissionCount;
  }
}
