package dev.quorate.testkit.load;

import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Draws a rank {@code k} below a count with a weight of {@code (1 + k / offset) ^ -exponent}, in
 * constant time and space, by rejection-inversion (Hörmann and Derflinger, 1996).
 *
 * <p>Library samplers fix the offset at 1. Other offsets give the distribution of the rows within
 * one database, for which rejection would take as many draws as there are databases.
 */
final class ZipfSampler {
  private static final int EXACTLY_SUMMED_RANK_COUNT = 10_000;

  private final long rankCount;
  private final double exponent;
  private final double offset;
  private final double firstRankEnd;
  private final double lastRankEnd;

  ZipfSampler(long rankCount, double exponent, double offset) {
    this.rankCount = rankCount;
    this.exponent = exponent;
    this.offset = offset;
    firstRankEnd = integrateWeight(0.5);
    lastRankEnd = integrateWeight(rankCount - 0.5);
  }

  long drawRank(RandomGenerator random) {
    while (true) {
      double area = firstRankEnd - 1 + random.nextDouble() * (lastRankEnd - firstRankEnd + 1);
      if (area <= firstRankEnd || rankCount == 1) {
        return 0;
      }
      long rank = Math.clamp(Math.round(invertIntegral(area)), 1, rankCount - 1);
      if (area >= integrateWeight(rank + 0.5) - computeWeight(rank)) {
        return rank;
      }
    }
  }

  double computeWeight(long rank) {
    return Math.pow(1 + rank / offset, -exponent);
  }

  double computeTotalWeight() {
    long exactCount = Math.min(rankCount, EXACTLY_SUMMED_RANK_COUNT);
    return LongStream.range(0, exactCount).mapToDouble(this::computeWeight).sum()
        + lastRankEnd
        - integrateWeight(exactCount - 0.5);
  }

  private double integrateWeight(double rank) {
    double base = 1 + rank / offset;
    return offset
        * (isHarmonic() ? Math.log(base) : (Math.pow(base, 1 - exponent) - 1) / (1 - exponent));
  }

  private double invertIntegral(double area) {
    double base =
        isHarmonic()
            ? Math.exp(area / offset)
            : Math.pow(1 + area / offset * (1 - exponent), 1 / (1 - exponent));
    return offset * (base - 1);
  }

  private boolean isHarmonic() {
    return Math.abs(exponent - 1) < 1e-9;
  }
}
