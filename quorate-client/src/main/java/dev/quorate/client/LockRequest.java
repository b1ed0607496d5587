package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import java.util.Collection;
import java.util.List;

/**
 * The keys and marks that a branch needs, and the completed reads to validate in the same round.
 * Any part may be empty. The collections are copied when the request is passed to a {@link Branch}.
 */
public record LockRequest(
    Collection<LockKey> writeKeys,
    Collection<LockKey> reservationKeys,
    Collection<Mark> marks,
    List<ReadSet> reads) {}
