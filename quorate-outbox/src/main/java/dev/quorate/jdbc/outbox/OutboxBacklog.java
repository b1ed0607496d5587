package dev.quorate.jdbc.outbox;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The stored events of one destination, including those of undecided transactions.
 *
 * @param failedEventCount the number of events whose last delivery has failed
 * @param sampleFailure the exception of one of those
 */
public record OutboxBacklog(
    String destination,
    long eventCount,
    long failedEventCount,
    Duration oldestEventAge,
    @Nullable String sampleFailure) {}
