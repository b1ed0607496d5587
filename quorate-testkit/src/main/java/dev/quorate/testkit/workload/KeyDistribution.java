package dev.quorate.testkit.workload;

/** How a branch draws row indexes from a table. */
public sealed interface KeyDistribution {

  /** Every row is equally frequent. */
  record Uniform() implements KeyDistribution {}

  /** The frequency of row {@code i} is proportional to {@code (i + 1) ^ -exponent}. */
  record Zipf(double exponent) implements KeyDistribution {}

  /** {@code hotShare} of the draws select the first {@code hotRowCount} rows. */
  record HotSet(double hotShare, long hotRowCount) implements KeyDistribution {}

  /** A hot set that advances by its own size every {@code moveIntervalMs}. */
  record MovingHotSet(double hotShare, long hotRowCount, long moveIntervalMs)
      implements KeyDistribution {}

  /** Every draw is a new key; the keys of one branch are in one random database. */
  record Unique() implements KeyDistribution {}
}
