package dev.quorate.coordinator.resource;

/** A checkpoint is a log index followed by a counter, so no later leader issues it again. */
public final class Checkpoints {
  public static final int COUNTER_BITS = 16;

  /** A time in the year 2100. The checkpoint of a later one could overflow. */
  private static final long MAX_WALL_TIME_MS = 15L << 38;

  private static final int MAX_ENTRIES_PER_MS = 32;

  private Checkpoints() {}

  /** Returns an index that no log has reached before {@code wallTimeMs}. */
  public static long computeClockIndex(long wallTimeMs) {
    return wallTimeMs * MAX_ENTRIES_PER_MS;
  }

  /**
   * Returns the offset with which the checkpoints of {@code index} exceed all that any group has
   * issued before {@code wallTimeMs}, or 0 if that time is implausible.
   */
  public static long computeClockOffset(long index, long wallTimeMs) {
    return wallTimeMs < MAX_WALL_TIME_MS
        ? Math.max(0, computeClockIndex(wallTimeMs) - index) << COUNTER_BITS
        : 0;
  }

  /** {@code offset} is the {@code checkpoint_offset} of the resource's binding. */
  public static long computeFirstCheckpoint(long index, long offset) {
    return (index << COUNTER_BITS) + offset;
  }
}
