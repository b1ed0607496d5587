package dev.quorate.coordinator.leader.phasetwo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PhaseTwoWindowTest {
  private static final int DELETION_TIME_US = 10;
  private static final int DURATION_MS = 20_000;

  /** The second half of a drain. */
  private record Drain(LongSummaryStatistics applyTimesUs, long netDeletionsPerS) {}

  @Property(seed = "1", tries = 50)
  void batchesOfABacklogOccupyASlowDatabaseForAbout20MsWhateverTheRoundTrip(
      @ForAll @IntRange(min = 8, max = 200) int roundTripMs) {
    Drain drain = simulateDrain(1_000 * roundTripMs, 0, 0);

    assertThat(drain.applyTimesUs().getAverage() / 1_000 - roundTripMs).isBetween(10.0, 20.0);
    assertThat(drain.applyTimesUs().getMax() / 1_000 - roundTripMs).isLessThan(30);
  }

  @Example
  void batchesOfABacklogAreShortOnAFastDatabaseUnderLoad() {
    Drain drain = simulateDrain(300, 1_000, 15);

    assertThat(drain.applyTimesUs().getMax()).isLessThan(10_000);
    assertThat(drain.netDeletionsPerS()).isGreaterThan(45_000);
  }

  @Example
  void distantInstanceGetsLongerBatches() {
    assertThat(simulateDrain(300, 10_000, 0).netDeletionsPerS()).isGreaterThan(50_000);
  }

  @Example
  void backlogShrinksWhileArrivalsAloneExceedTheTarget() {
    assertThat(simulateDrain(5_000, 5_000, 50).netDeletionsPerS()).isGreaterThan(15_000);
  }

  private static Drain simulateDrain(int baseTimeUs, int messageTimeUs, int arrivalsPerMs) {
    PhaseTwoWindow window = new PhaseTwoWindow();
    LongSummaryStatistics applyTimesUs = new LongSummaryStatistics();
    long deletionCount = 0;
    for (long nowUs = 0; nowUs < 1_000L * DURATION_MS; ) {
      long startUs = nowUs;
      int cost = window.getCostLimit();
      window.recordClaim(cost);
      long applyTimeUs = baseTimeUs + (long) cost * DELETION_TIME_US;
      long latencyUs = applyTimeUs + messageTimeUs;
      nowUs += latencyUs;
      window.recordReport(/* wasFull= */ true, cost, applyTimeUs, latencyUs, nowUs / 1_000);
      while (!window.isOpen(nowUs / 1_000)) {
        nowUs += 100;
      }
      window.recordArrivals((nowUs - startUs) * arrivalsPerMs / 1_000);
      if (startUs >= 1_000L * DURATION_MS / 2) {
        applyTimesUs.accept(applyTimeUs);
        deletionCount += cost;
      }
    }
    return new Drain(
        applyTimesUs, deletionCount * 1_000 / (DURATION_MS / 2) - 1_000L * arrivalsPerMs);
  }
}
