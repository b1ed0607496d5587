package dev.quorate.testkit.simulation;

import java.util.Optional;

/**
 * The result of one seed.
 *
 * @param digest a hash of the time and order of all events; equal for equal seeds on one commit
 * @param failure a violated invariant, or an exception from the code under test
 */
public record SimulationResult(
    long seed,
    long digest,
    long eventCount,
    long virtualTimeMs,
    int faultCount,
    int transactionCount,
    int commitCount,
    Optional<Throwable> failure) {}
