package dev.quorate.raft.message;

/**
 * An upper bound of the group time minus the monotonic clock {@code clockId}. Unlike a reading of
 * the group time, it stays valid however long its message is delayed.
 *
 * @param term the term of the leader whose clock it bounds; 0 if there is no bound
 */
public record ClockOffset(long clockId, long term, long offsetMs) {
  public static final ClockOffset NONE = new ClockOffset(0, 0, 0);
}
