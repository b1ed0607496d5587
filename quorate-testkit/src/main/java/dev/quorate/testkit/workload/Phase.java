package dev.quorate.testkit.workload;

import java.util.List;

/**
 * An interval of open-loop Poisson arrivals.
 *
 * @param startMs offset from the start of the load
 * @param unscaledRatePerS the total arrival rate before {@code --scale}
 * @param ratesPerS the scaled arrival rate of each transaction type, by its index
 */
public record Phase(
    long startMs, long durationMs, double unscaledRatePerS, List<Double> ratesPerS) {

  /** Returns the offset of the end of this phase from the start of the load. */
  public long getEndMs() {
    return startMs + durationMs;
  }

  /** Returns the scaled arrival rate over all transaction types. */
  public double getRatePerS() {
    return ratesPerS.stream().mapToDouble(Double::doubleValue).sum();
  }

  Phase withRate(double ratePerS) {
    double factor = ratePerS / getRatePerS();
    return new Phase(
        startMs,
        durationMs,
        unscaledRatePerS * factor,
        ratesPerS.stream().map(rate -> rate * factor).toList());
  }

  Phase withInterval(long newStartMs, long newDurationMs) {
    return new Phase(newStartMs, newDurationMs, unscaledRatePerS, ratesPerS);
  }
}
