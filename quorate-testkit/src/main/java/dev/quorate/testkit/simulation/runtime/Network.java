package dev.quorate.testkit.simulation.runtime;

/** Delays, loses, duplicates and reorders packets, and blocks directed links between hosts. */
public final class Network {
  /**
   * The probabilities of a packet's faults.
   *
   * @param delayProbability a delayed packet takes up to {@code maxDelayMs} longer, so others pass
   */
  public record Conditions(
      double lossProbability,
      double duplicationProbability,
      double delayProbability,
      int maxDelayMs) {
    public static final Conditions RELIABLE = new Conditions(0, 0, 0, 1);
  }

  private final Scheduler scheduler;
  private final long baseLatencyNanos;

  /** The number of active faults that block the link, by source and destination host. */
  private final int[][] blockCounts;

  /** Keeps the packets of a link in order, unless one is delayed. */
  private final long[][] lastArrivalsNanos;

  private Conditions conditions = Conditions.RELIABLE;

  public Network(Scheduler scheduler, int hostCount, long baseLatencyNanos) {
    this.scheduler = scheduler;
    this.baseLatencyNanos = baseLatencyNanos;
    blockCounts = new int[hostCount][hostCount];
    lastArrivalsNanos = new long[hostCount][hostCount];
  }

  public int getHostCount() {
    return blockCounts.length;
  }

  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  public void blockLink(int sourceHostId, int destinationHostId) {
    blockCounts[sourceHostId][destinationHostId]++;
  }

  public void unblockLink(int sourceHostId, int destinationHostId) {
    blockCounts[sourceHostId][destinationHostId]--;
  }

  /** Runs {@code arrival} zero, one or two times. */
  public void sendDatagram(int sourceHostId, int destinationHostId, Runnable arrival) {
    if (!drawLoss(sourceHostId, destinationHostId)) {
      long nowNanos = scheduler.getTimeNanos();
      long[] arrivalsNanos = lastArrivalsNanos[sourceHostId];
      arrivalsNanos[destinationHostId] =
          Math.max(arrivalsNanos[destinationHostId], nowNanos + drawBaseLatencyNanos());
      scheduler.schedule(
          arrivalsNanos[destinationHostId] - nowNanos + drawExtraDelayNanos(), arrival);
      if (scheduler.drawChance(conditions.duplicationProbability())) {
        scheduler.schedule(scheduler.drawDelayNanos(0.1, conditions.maxDelayMs()), arrival);
      }
    }
  }

  public Stream createStream(int sourceHostId, int destinationHostId) {
    return new Stream(scheduler, this, sourceHostId, destinationHostId);
  }

  long drawLatencyNanos() {
    return drawBaseLatencyNanos() + drawExtraDelayNanos();
  }

  boolean drawLoss(int sourceHostId, int destinationHostId) {
    return blockCounts[sourceHostId][destinationHostId] > 0
        || scheduler.drawChance(conditions.lossProbability());
  }

  private long drawBaseLatencyNanos() {
    return baseLatencyNanos + scheduler.getRandom().nextLong(baseLatencyNanos);
  }

  private long drawExtraDelayNanos() {
    return scheduler.drawChance(conditions.delayProbability())
        ? scheduler.drawDelayNanos(1, conditions.maxDelayMs())
        : 0;
  }
}
