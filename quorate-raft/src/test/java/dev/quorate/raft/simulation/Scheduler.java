package dev.quorate.raft.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Simulated time. Events of the same millisecond run in the order in which they were scheduled. */
final class Scheduler {
  private record Event(long timeMs, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMs).thenComparingLong(Event::sequence));
  private long nowMs;
  private long nextSequence;

  long getNowMs() {
    return nowMs;
  }

  void schedule(long delayMs, Runnable action) {
    events.add(new Event(nowMs + delayMs, nextSequence++, action));
  }

  void runFor(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!events.isEmpty() && events.peek().timeMs() <= endMs) {
      Event event = events.remove();
      nowMs = event.timeMs();
      event.action().run();
    }
    nowMs = endMs;
  }
}
