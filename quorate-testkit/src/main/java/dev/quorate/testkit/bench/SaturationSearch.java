package dev.quorate.testkit.bench;

import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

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
  private static final double RESOLUTION = 1.03;
  private static final double RESUMPTION_FACTOR = 1.12;
  private static final int MAX_RESUMPTION_COUNT = 3;
  private static final double FIRST_BACKOFF_FACTOR = 0.96;
  private static final int MAX_CONFIRMATION_COUNT = 6;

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

  /** The last rate that passed, or 0, and a higher one that failed. */
  private record Bracket(double passingRatePerS, double failingRatePerS) {}

  private double searchRate(double initialRatePerS) {
    Bracket bracket = narrowBracket(raiseRate(0, initialRatePerS, 2));
    // Interference can only make a step fail, so the upper bound is tried again.
    for (int round = 0;
        round < MAX_RESUMPTION_COUNT && runStep.test(bracket.failingRatePerS());
        round++) {
      bracket =
          narrowBracket(
              raiseRate(
                  bracket.failingRatePerS(),
                  bracket.failingRatePerS() * RESUMPTION_FACTOR,
                  RESUMPTION_FACTOR));
    }
    return Math.max(MIN_RATE_PER_S, bracket.passingRatePerS());
  }

  private Bracket raiseRate(double passingRatePerS, double nextRatePerS, double factor) {
    Bracket bracket = new Bracket(passingRatePerS, nextRatePerS);
    while (bracket.failingRatePerS() < MAX_RATE_PER_S
        && runStepWithRetry(bracket.failingRatePerS())) {
      bracket = new Bracket(bracket.failingRatePerS(), bracket.failingRatePerS() * factor);
    }
    return bracket;
  }

  /** The first run at a new rate can fail only because the JVMs compile for it. */
  private boolean runStepWithRetry(double ratePerS) {
    return IntStream.range(0, 2).anyMatch(_ -> runStep.test(ratePerS));
  }

  private Bracket narrowBracket(Bracket initialBracket) {
    double passingRatePerS = initialBracket.passingRatePerS();
    double failingRatePerS = initialBracket.failingRatePerS();
    while (failingRatePerS > Math.max(MIN_RATE_PER_S, passingRatePerS * RESOLUTION)) {
      double ratePerS =
          passingRatePerS == 0 ? failingRatePerS / 2 : Math.sqrt(passingRatePerS * failingRatePerS);
      if (runStep.test(ratePerS)) {
        passingRatePerS = ratePerS;
      } else {
        failingRatePerS = ratePerS;
      }
    }
    return new Bracket(passingRatePerS, failingRatePerS);
  }
}
