package dev.quorate.testkit.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The measured figures of a load. The component names are the keys of the JSON report, so they must
 * stay stable; {@code docs/reference/benchmark.md} defines each. A figure without samples is null.
 */
public record Figures(
    double offeredPerS,
    double settledPerS,
    @Nullable Double commitShare,
    @Nullable Double p50Ms,
    @Nullable Double p99Ms,
    @Nullable Double p999Ms,
    @Nullable Double beginP50Ms,
    @Nullable Double acquireP50Ms,
    double maxBeginMs,
    double maxOutageMs,
    @Nullable Double failoverP99Ms,
    @Nullable Double failoverCommitShare,
    List<Double> failoverBeginMs,
    long leaderFailureCount,
    @Nullable Double maxRefusalMs,
    double maxBacklogDrainS,
    @Nullable Double recoveryP99Ms,
    double maxDuplicatePhaseTwoShare,
    double maxFailedPhaseTwoRequestsPerS,
    long peakBacklogCount,
    long finalBacklogCount,
    @Nullable Double coordinatorCpuUsPerTransaction,
    @Nullable Double totalCpuUsPerTransaction,
    @Nullable Double maxCoordinatorRssGib,
    @Nullable Double maxCoordinatorDiskGib,
    List<SubsetFigures> subsets) {

  static @Nullable Double computeShare(double part, long total) {
    return total == 0 ? null : part / total;
  }
}
