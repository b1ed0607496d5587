package dev.quorate.testkit.workload;

import java.util.List;
import java.util.OptionalInt;

/**
 * One {@code [[transaction]]} entry. Its arrival rates are in the phases.
 *
 * @param scaled whether {@code --scale} applies to its rate and thresholds
 * @param sourceTypeIndex the type from whose committed transactions a source is selected
 * @param duplicateShare share of arrivals that reuse the most recently selected source
 */
public record TransactionType(
    int index,
    String name,
    boolean scaled,
    double businessRollbackShare,
    double abandonedShare,
    DurationRange timeout,
    OptionalInt sourceTypeIndex,
    double duplicateShare,
    List<Branch> branches) {}
