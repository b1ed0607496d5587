package dev.quorate.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PhaseTwoPacerTest {
  private static final int DELETIONS_PER_MS = 100;

  @Property(seed = "1", tries = 50)
  void batchesOfABacklogOccupyTheDatabaseForAbout20MsWhateverTheRoundTrip(
      @ForAll @IntRange(max = 200) int roundTripMs) {
    PhaseTwoPacer pacer = new PhaseTwoPacer(new Random(1));
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      int latencyMs = roundTripMs + pacer.getBatchLimit() / DELETIONS_PER_MS;
      pacer.recordSuccess(/* wasFull= */ true, latencyMs, 1_000L * batchIndex);
    }

    assertThat(pacer.getBatchLimit() / DELETIONS_PER_MS).isBetween(10, 30);
  }
}
