package dev.quorate.testkit.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The measured figures of one {@code [[expect.subset]]}. A figure without samples is null. */
public record SubsetFigures(
    String select,
    List<Integer> phases,
    String level,
    long arrivalCount,
    long eligibleCount,
    @Nullable Double commitShare,
    double commitsPerS,
    @Nullable Double p50Ms,
    @Nullable Double p99Ms,
    @Nullable Double outcomeP99Ms,
    @Nullable Double settleP99Ms) {}
