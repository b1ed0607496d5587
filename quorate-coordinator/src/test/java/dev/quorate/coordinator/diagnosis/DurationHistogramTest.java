package dev.quorate.coordinator.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;

class DurationHistogramTest {
  @Property(seed = "1")
  void boundIsWithinOneThirtySecond(
      @ForAll @LongRange(min = 1, max = DurationHistogram.MAX_DURATION_MS) long durationMs) {
    DurationHistogram histogram = new DurationHistogram();
    histogram.recordDuration(durationMs);

    assertThat(histogram.copyCounts().keySet())
        .singleElement()
        .satisfies(boundMs -> assertThat(boundMs).isBetween(durationMs, durationMs * 33 / 32));
  }
}
