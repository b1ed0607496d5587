package dev.quorate.testkit.simulation.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The single thread, clock and source of randomness of a run. Equal times run in FIFO order. */
public final class Scheduler {
  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** A run that exceeds this is in a livelock. A normal run has under 1% of it. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long lastSequence;
  private long eventCount;
  private long digest;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  public long getTimeNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the time and order of all events so far. */
  public long getDigest() {
    return digest;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws log-uniformly, so that every order of magnitude in the range is equally likely. */
  public long drawDelayNanos(double minMs, double maxMs) {
    return (long) (1e6 * minMs * StrictMath.pow(maxMs / minMs, random.nextDouble()));
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, ++lastSequence, task));
  }

  public void runFor(long durationMs) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(durationMs);
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      digest = 31 * (31 * digest + nowNanos) + event.sequence();
      if (++eventCount > MAX_EVENT_COUNT) {
        throw new IllegalStateException("The run exceeds " + MAX_EVENT_COUNT + " events");
      }
      event.task().run();
    }
    nowNanos = endNanos;
  }

  /** Runs until {@code condition}, which is tested every 20 ms, holds. False on a timeout. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(timeoutMs);
    while (!condition.getAsBoolean()) {
      if (nowNanos >= endNanos) {
        return false;
      }
      runFor(20);
    }
    return true;
  }
}
