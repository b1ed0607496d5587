package dev.quorate.raft.message;

/**
 * A reading of the sender's monotonic clock, which the recipient answers with a {@link
 * ClockOffset}.
 *
 * @param clockId random for each start of a replica, because the clock's origin may change then
 */
public record LocalTime(long clockId, long timeMs) {}
