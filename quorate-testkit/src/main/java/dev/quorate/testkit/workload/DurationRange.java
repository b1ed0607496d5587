package dev.quorate.testkit.workload;

import java.util.random.RandomGenerator;

/** A uniformly distributed duration; both bounds are inclusive. */
public record DurationRange(long minimumUs, long maximumUs) {
  public static final DurationRange ZERO = new DurationRange(0, 0);

  /** Draws a duration in microseconds. A constant range does not advance {@code random}. */
  public long drawUs(RandomGenerator random) {
    return minimumUs == maximumUs ? minimumUs : random.nextLong(minimumUs, maximumUs + 1);
  }
}
