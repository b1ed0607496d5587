package dev.quorate.testkit.workload;

import java.util.random.RandomGenerator;

/** A uniformly distributed count; both bounds are inclusive. */
public record CountRange(int minimum, int maximum) {

  /** Draws a count. A constant range does not advance {@code random}. */
  public int drawCount(RandomGenerator random) {
    return minimum == maximum ? minimum : random.nextInt(minimum, maximum + 1);
  }
}
