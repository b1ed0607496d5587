package dev.quorate.jdbc.outbox;

/** The listener of a destination, which accepts up to {@code maxBatchSize} events in a call. */
record Subscription(
    String destination, long destinationHash, int maxBatchSize, OutboxBatchListener listener) {}
