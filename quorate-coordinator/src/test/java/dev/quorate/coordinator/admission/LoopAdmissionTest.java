package dev.quorate.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.CongestionMeter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions with 50 branches of 80 ms each, which is most of their timeout. */
final class LoopAdmissionTest {
  private static final int TIMEOUT_MS = 5_000;

  private final LoopAdmission admission = new LoopAdmission(() -> 0, /* loopCount= */ 4);

  private static final class Begin implements LoopAdmission.PendingBegin {
    @Override
    public boolean tryStart(long waitMs) {
      return true;
    }

    @Override
    public void refuse(int windowLimit) {
      throw new AssertionError("A window of " + windowLimit + " refuses without congestion");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 5_000})
  void windowOfAnySizeShrinksIfTheBranchesQueue(int openCount) {
    assertThat(measureLevel(openCount, /* branchLevel= */ 0.25))
        .isGreaterThan(CongestionMeter.TARGET_LEVEL);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 5_000})
  void thinkTimeIsNoCongestion(int openCount) {
    assertThat(measureLevel(openCount, /* branchLevel= */ 0.05))
        .isLessThan(CongestionMeter.TARGET_LEVEL);
  }

  private double measureLevel(int openCount, double branchLevel) {
    for (int index = 0; index < openCount; index++) {
      admission.addBegin(new Begin(), TIMEOUT_MS, 0);
    }
    for (long nowMs = 0; nowMs <= 700; nowMs += AdmissionWindow.INTERVAL_MS) {
      admission.serveBegins(nowMs);
    }
    admission.recordPartialBranchCount(50);
    admission.recordBranchDuration(80);
    admission.recordBranchCongestion(branchLevel, /* requestCount= */ 100);
    return admission.takeCongestionLevel();
  }
}
