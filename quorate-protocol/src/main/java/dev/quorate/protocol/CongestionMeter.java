package dev.quorate.protocol;

/**
 * Averages queueing delays into a congestion level: 0 without delay, {@link #TARGET_LEVEL} at the
 * target delay, and 1 at twice the target or more.
 *
 * <p>Each sample is capped before it is averaged. So a queue that delays less than half of the
 * requests, such as that of one database, never raises the level above the target.
 */
public final class CongestionMeter {
  public static final double TARGET_LEVEL = 0.5;

  private int targetDelayMs;
  private double levelSum;
  private long sampleCount;

  public CongestionMeter(int targetDelayMs) {
    this.targetDelayMs = targetDelayMs;
  }

  /** Sets the target for later samples. */
  public void setTargetDelayMs(int targetDelayMs) {
    this.targetDelayMs = targetDelayMs;
  }

  /** Records that {@code requestCount} requests each waited {@code delayMs}. */
  public void recordDelay(long delayMs, long requestCount) {
    recordLevel(TARGET_LEVEL * delayMs / targetDelayMs, requestCount);
  }

  /** Records {@code requestCount} requests whose mean level another meter has computed. */
  public void recordLevel(double level, long requestCount) {
    levelSum += Math.min(1, level) * requestCount;
    sampleCount += requestCount;
  }

  public long getSampleCount() {
    return sampleCount;
  }

  /** Returns the mean level since the previous call, or 0 if nothing was recorded. */
  public double takeLevel() {
    double level = sampleCount == 0 ? 0 : levelSum / sampleCount;
    levelSum = 0;
    sampleCount = 0;
    return level;
  }
}
