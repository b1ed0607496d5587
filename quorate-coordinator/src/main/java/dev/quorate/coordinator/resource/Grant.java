package dev.quorate.coordinator.resource;

import org.jspecify.annotations.Nullable;

/**
 * One grant of a participation, for its {@link GrantHistory}. The counts are those before the
 * grant, which appends to the arrays of the participation.
 */
public record Grant(
    long index, int writeCount, int reservationCount, int markCount, @Nullable Grant previous) {}
