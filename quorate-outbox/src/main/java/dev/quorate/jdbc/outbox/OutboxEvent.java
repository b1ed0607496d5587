package dev.quorate.jdbc.outbox;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One delivery of an event whose transaction has committed.
 *
 * @param id the same in every delivery of the event
 * @param transactionId the global transaction that published it, or 0 for a local one
 * @param key null if the event is unordered
 * @param failureCount the number of recorded failures; a crash can repeat a delivery without one
 * @param traceParent the W3C trace context of the publishing thread, if that was traced
 */
@SuppressWarnings("ArrayRecordComponent") // Each delivery has its own array.
public record OutboxEvent(
    UUID id,
    long transactionId,
    String topic,
    @Nullable String key,
    byte[] payload,
    int failureCount,
    @Nullable String traceParent) {}
