package dev.quorate.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeginAdmissionTest {
  private final BeginAdmission admission = new BeginAdmission();
  private long nowNanos;

  @Test
  void staleTimestampOfAPreemptedCallerDoesNotEndTheShedding() {
    countAdmissionsInOverload(3_000);
    admission.tryAdmit(nowNanos - MILLISECONDS.toNanos(1_000));

    assertThat(countAdmissionsInOverload(200)).isLessThan(20);
  }

  private int countAdmissionsInOverload(int durationMs) {
    int admissionCount = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      nowNanos += MILLISECONDS.toNanos(1);
      admission.recordReply(nowNanos - MILLISECONDS.toNanos(800), nowNanos);
      admissionCount += admission.tryAdmit(nowNanos) ? 1 : 0;
    }
    return admissionCount;
  }
}
