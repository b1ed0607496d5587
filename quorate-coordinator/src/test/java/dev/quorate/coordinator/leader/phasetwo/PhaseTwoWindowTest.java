package dev.quorate.coordinator.leader.phasetwo;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PhaseTwoWindowTest {
  private static final int DELETIONS_PER_MS = 100;

  @Property(seed = "1", tries = 50)
  void batchesOfABacklogOccupyTheDatabaseForAbout20MsWhateverTheRoundTrip(
      @ForAll @IntRange(max = 200) int roundTripMs) {
    PhaseTwoWindow window = new PhaseTwoWindow();
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      int latencyMs = roundTripMs + window.getCostLimit() / DELETIONS_PER_MS;
      window.recordReport(
          /* wasFull= */ true, window.getCostLimit(), 1_000L * latencyMs, 1_000L * batchIndex);
    }

    assertThat(window.getCostLimit() / DELETIONS_PER_MS).isBetween(10, 30);
  }
}
