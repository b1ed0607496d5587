package dev.quorate.server.admin;

import org.jspecify.annotations.Nullable;

/**
 * The state of one database in its resource group.
 *
 * @param backlogCount phase-two orders, one for each transaction, that it has not applied
 * @param conflictCount transactions that are parked until an operator resolves them
 * @param instanceCount service instances that take phase-two work for it; 0 on a follower
 * @param lastFailure why its latest phase-two batch failed, or null if that succeeded
 */
public record ResourceStatus(
    String name,
    long backlogCount,
    long lockCount,
    long conflictCount,
    int waiterCount,
    int instanceCount,
    @Nullable String lastFailure) {}
