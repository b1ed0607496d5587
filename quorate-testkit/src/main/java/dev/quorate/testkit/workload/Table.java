package dev.quorate.testkit.workload;

import java.util.OptionalLong;

/**
 * A table; row {@code i} is in database {@code i mod databaseCount} of its service.
 *
 * @param rowCount 0 if {@code distribution} is {@link KeyDistribution.Unique}
 * @param lowerBound a delta that would take a row below this value is rejected
 */
public record Table(
    int index,
    String name,
    Service service,
    long rowCount,
    KeyDistribution distribution,
    long initialValue,
    OptionalLong lowerBound) {}
