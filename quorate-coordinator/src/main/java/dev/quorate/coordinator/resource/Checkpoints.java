package dev.quorate.coordinator.resource;

/** A checkpoint is a log index followed by a counter, so no later leader issues it again. */
public final class Checkpoints {
  public static final int COUNTER_BITS = 16;

  private Checkpoints() {}

  /** {@code offset} is the {@code checkpoint_offset} of the resource's binding. */
  public static long computeFirstCheckpoint(long index, long offset) {
    return (index << COUNTER_BITS) + offset;
  }
}
