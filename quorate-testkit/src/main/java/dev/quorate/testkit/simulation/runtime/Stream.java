package dev.quorate.testkit.simulation.runtime;

import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of a TCP connection: ordered, and retransmitted while packets are lost. */
public final class Stream {
  private record Segment(long arrivalNanos, Runnable arrival) {}

  private final Scheduler scheduler;
  private final Network network;
  private final int sourceHostId;
  private final int destinationHostId;
  private final Queue<Segment> segments = new ArrayDeque<>();
  private boolean isStalled;

  Stream(Scheduler scheduler, Network network, int sourceHostId, int destinationHostId) {
    this.scheduler = scheduler;
    this.network = network;
    this.sourceHostId = sourceHostId;
    this.destinationHostId = destinationHostId;
  }

  public void setStalled(boolean isStalled) {
    this.isStalled = isStalled;
  }

  public void send(Runnable arrival) {
    long latencyNanos = network.drawLatencyNanos(sourceHostId, destinationHostId);
    segments.add(new Segment(scheduler.getTimeNanos() + latencyNanos, arrival));
    if (segments.size() == 1) {
      scheduler.schedule(latencyNanos, this::deliverNext);
    }
  }

  private void deliverNext() {
    if (isStalled || network.drawLoss(sourceHostId, destinationHostId)) {
      scheduler.schedule(scheduler.drawDelayNanos(20, 400), this::deliverNext);
      return;
    }
    Segment delivered = segments.remove();
    if (!segments.isEmpty()) {
      long delayNanos = segments.element().arrivalNanos() - scheduler.getTimeNanos();
      scheduler.schedule(Math.max(0, delayNanos), this::deliverNext);
    }
    delivered.arrival().run();
  }
}
