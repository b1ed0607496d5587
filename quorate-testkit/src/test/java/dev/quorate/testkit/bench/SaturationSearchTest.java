package dev.quorate.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SaturationSearchTest {

  @Property(seed = "1")
  void findsTheCapacityInFewSteps(@ForAll @IntRange(min = 50, max = 1_000_000) int capacityPerS) {
    List<Double> stepRates = new ArrayList<>();

    double ratePerS =
        new SaturationSearch(
                rate -> stepRates.add(rate) && rate <= capacityPerS, rate -> rate <= capacityPerS)
            .findRate(4_000);

    assertThat(ratePerS).isBetween(capacityPerS / 1.03, (double) capacityPerS);
    assertThat(stepRates).hasSizeLessThanOrEqualTo(16);
  }

  @Test
  void failedConfirmationLowersTheRate() {
    assertThat(new SaturationSearch(rate -> rate <= 10_000, rate -> rate <= 7_000).findRate(4_000))
        .isBetween(5_500.0, 7_000.0);
  }

  @Property(seed = "1")
  void spuriousFailureDoesNotCapTheResult(@ForAll @IntRange(min = 1, max = 12) int failingStep) {
    AtomicInteger stepCount = new AtomicInteger();

    double ratePerS =
        new SaturationSearch(
                rate -> stepCount.incrementAndGet() != failingStep && rate <= 30_000,
                rate -> rate <= 30_000)
            .findRate(4_000);

    assertThat(ratePerS).isBetween(30_000 / 1.03, 30_000.0);
  }

  @Test
  void endsWhenNoRatePasses() {
    assertThat(new SaturationSearch(_ -> false, _ -> false).findRate(4_000)).isEqualTo(10);
  }
}
