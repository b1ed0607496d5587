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

  private static final long MIN_RETRANSMISSION_NANOS = 20_000_000;

  private final Scheduler scheduler;
  private final long baseLatencyNanos;

  /** The number of active faults that block the link, by source and destination host. */
  private final int[][] blockCounts;

  /** Keeps the packets of a link in order, unless one is delayed. */
  private final long[][] lastArrivalsNanos;

  // By host: the time that its uplink takes for a packet, and when that has sent its queue.
  private final long[] packetTimesNanos;
  private final long[] uplinkIdleTimesNanos;

  private final long[] sentPacketCounts;

  /** By host, the share of its packets in either direction that TCP must retransmit. */
  private final double[] retransmissionProbabilities;

  private Conditions conditions = Conditions.RELIABLE;

  public Network(Scheduler scheduler, int hostCount, long baseLatencyNanos) {
    this.scheduler = scheduler;
    this.baseLatencyNanos = baseLatencyNanos;
    blockCounts = new int[hostCount][hostCount];
    lastArrivalsNanos = new long[hostCount][hostCount];
    sentPacketCounts = new long[hostCount];
    packetTimesNanos = new long[hostCount];
    uplinkIdleTimesNanos = new long[hostCount];
    retransmissionProbabilities = new double[hostCount];
  }

  public int getHostCount() {
    return blockCounts.length;
  }

  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  public long getSentPacketCount(int hostId) {
    return sentPacketCounts[hostId];
  }

  /** Queues what {@code hostId} sends beyond {@code packetsPerS}. 0 removes the limit. */
  public void limitUplink(int hostId, long packetsPerS) {
    packetTimesNanos[hostId] = packetsPerS == 0 ? 0 : 1_000_000_000 / packetsPerS;
    uplinkIdleTimesNanos[hostId] = 0;
  }

  /** Loses packets from and to {@code hostId}, which delays them and all that follow them. */
  public void setRetransmissionProbability(int hostId, double probability) {
    retransmissionProbabilities[hostId] = probability;
  }

  public boolean isLinkBlocked(int sourceHostId, int destinationHostId) {
    return blockCounts[sourceHostId][destinationHostId] > 0;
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
          Math.max(
              arrivalsNanos[destinationHostId],
              nowNanos + drawLinkLatencyNanos(sourceHostId, destinationHostId));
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

  long drawLatencyNanos(int sourceHostId, int destinationHostId) {
    return drawLinkLatencyNanos(sourceHostId, destinationHostId) + drawExtraDelayNanos();
  }

  boolean drawLoss(int sourceHostId, int destinationHostId) {
    return isLinkBlocked(sourceHostId, destinationHostId)
        || scheduler.drawChance(conditions.lossProbability());
  }

  private long drawLinkLatencyNanos(int sourceHostId, int destinationHostId) {
    long nowNanos = scheduler.getTimeNanos();
    sentPacketCounts[sourceHostId]++;
    uplinkIdleTimesNanos[sourceHostId] =
        Math.max(uplinkIdleTimesNanos[sourceHostId], nowNanos) + packetTimesNanos[sourceHostId];
    long delayNanos = uplinkIdleTimesNanos[sourceHostId] - nowNanos;
    double probability =
        Math.max(
            retransmissionProbabilities[sourceHostId],
            retransmissionProbabilities[destinationHostId]);
    for (long timeoutNanos = MIN_RETRANSMISSION_NANOS;
        probability > 0 && scheduler.drawChance(probability);
        timeoutNanos = Math.min(2 * timeoutNanos, 16 * MIN_RETRANSMISSION_NANOS)) {
      delayNanos += timeoutNanos;
    }
    return delayNanos + baseLatencyNanos + scheduler.getRandom().nextLong(baseLatencyNanos);
  }

  private long drawExtraDelayNanos() {
    return scheduler.drawChance(conditions.delayProbability())
        ? scheduler.drawDelayNanos(1, conditions.maxDelayMs())
        : 0;
  }
}
