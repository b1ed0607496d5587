package dev.quorate.testkit.bench;

import java.util.function.DoublePredicate;

/**
 * Finds the highest rate that passes. Short steps double the rate and then bisect; a long run must
 * confirm the result, and lowers it until it does.
 *
 * @param runStep offers a rate briefly, and returns whether it met the expectations
 * @param runConfirmation the same for a long run
 */
record SaturationSearch(DoublePredicate runStep, DoublePredicate runConfirmation) {
  private static final double MIN_RATE_PER_S = 10;
  private static final double MAX_RATE_PER_S = 10_000_000;
  private static final double RESOLUTION = 1.06;
  private static final double FIRST_BACKOFF_FACTOR = 0.93;
  private static final int MAX_CONFIRMATION_COUNT = 5;

  /** Returns the rate of the last confirmation, which has failed if no rate passes. */
  double findRate(double initialRatePerS) {
    double ratePerS = searchRate(initialRatePerS);
    double backoffFactor = FIRST_BACKOFF_FACTOR;
    for (int attempt = 1;
        !runConfirmation.test(ratePerS)
            && attempt < MAX_CONFIRMATION_COUNT
            && ratePerS > MIN_RATE_PER_S;
        attempt++) {
      ratePerS = Math.max(MIN_RATE_PER_S, ratePerS * backoffFactor);
      backoffFactor *= FIRST_BACKOFF_FACTOR;
    }
    return ratePerS;
  }

  private double searchRate(double initialRatePerS) {
    double passingRatePerS = 0;
    double failingRatePerS = initialRatePerS;
    // The first step at a higher rate may fail only because it triggers compilation or heap growth.
    while (failingRatePerS < MAX_RATE_PER_S && passesWithRetry(failingRatePerS)) {
      passingRatePerS = failingRatePerS;
      failingRatePerS *= 2;
    }
    while (passingRatePerS == 0) {
      double ratePerS = failingRatePerS / 2;
      if (ratePerS < MIN_RATE_PER_S) {
        return MIN_RATE_PER_S;
      }
      if (runStep.test(ratePerS)) {
        passingRatePerS = ratePerS;
      } else {
        failingRatePerS = ratePerS;
      }
    }
    while (failingRatePerS > passingRatePerS * RESOLUTION) {
      double ratePerS = Math.sqrt(passingRatePerS * failingRatePerS);
      if (runStep.test(ratePerS)) {
        passingRatePerS = ratePerS;
      } else {
        failingRatePerS = ratePerS;
      }
    }
    return passingRatePerS;
  }

  private boolean passesWithRetry(double ratePerS) {
    boolean hasPassed = runStep.test(ratePerS);
    return hasPassed || runStep.test(ratePerS);
  }
}
