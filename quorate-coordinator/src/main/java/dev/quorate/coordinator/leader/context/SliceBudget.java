package dev.quorate.coordinator.leader.context;

/** Spreads bulk work, such as a mass timeout, over many turns so that no turn is long. */
public final class SliceBudget {
  private static final int ITEMS_PER_MS = 100;
  private static final int MAX_ITEMS_PER_SLICE = 1_000;

  private long refillMs;
  private long availableCount;

  /** Returns whether one more item may be processed now, and if so counts it. */
  public boolean tryConsume(long nowMs) {
    availableCount =
        Math.min(MAX_ITEMS_PER_SLICE, availableCount + (nowMs - refillMs) * ITEMS_PER_MS);
    refillMs = nowMs;
    if (availableCount == 0) {
      return false;
    }
    availableCount--;
    return true;
  }
}
