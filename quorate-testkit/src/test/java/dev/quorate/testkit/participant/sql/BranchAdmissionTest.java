package dev.quorate.testkit.participant.sql;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.workload.Statement;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

final class BranchAdmissionTest {
  private static final int CALL_COUNT = 1_000;

  private final BranchAdmission admission = new BranchAdmission();
  private long nowMs;

  @Test
  void standingQueueRefusesOnlyFirstBranchesUntilItEmpties() {
    IntUnaryOperator overloadDelaysMs = index -> index % 10 == 0 ? 0 : 1_000;
    assertThat(countAdmissions(0, _ -> 0)).isEqualTo(CALL_COUNT);
    countAdmissions(0, overloadDelaysMs);
    assertThat(countAdmissions(0, overloadDelaysMs)).isLessThan(CALL_COUNT / 10);
    assertThat(countAdmissions(1, overloadDelaysMs)).isEqualTo(CALL_COUNT);
    countAdmissions(0, _ -> 0);
    assertThat(countAdmissions(0, _ -> 0)).isEqualTo(CALL_COUNT);
  }

  @Test
  void onePauseRefusesNothing() {
    countAdmissions(0, _ -> 0);
    assertThat(countAdmissions(0, index -> Math.max(0, 100 - 2 * index))).isEqualTo(CALL_COUNT);
  }

  /** Offers one call every 2 ms, with the queue delay that {@code delaysMs} gives for its index. */
  private int countAdmissions(int branchIndex, IntUnaryOperator delaysMs) {
    BranchCall call =
        new BranchCall(
            1, branchIndex, new BranchWrite(0, 0, Statement.INSERT, 0, LongList.of(0)), 0);
    int admittedCount = 0;
    for (int index = 0; index < CALL_COUNT; index++) {
      nowMs += 2;
      long arrivalNs = MILLISECONDS.toNanos(nowMs - delaysMs.applyAsInt(index));
      admittedCount += admission.tryAdmit(call, arrivalNs, MILLISECONDS.toNanos(nowMs)) ? 1 : 0;
    }
    return admittedCount;
  }
}
