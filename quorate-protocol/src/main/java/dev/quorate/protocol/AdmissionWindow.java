package dev.quorate.protocol;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * Limits the work in flight, so that what has started finishes. While the window is full, a request
 * starts only when another one ends, and it is refused if that takes too long.
 *
 * <p>The window shrinks only under congestion (see {@link CongestionMeter}), never because work is
 * slow. An instance belongs to one thread, and its times are from any one monotonic clock. See
 * journal/overload.md.
 *
 * @param <T> a request to start work
 */
public final class AdmissionWindow<T> {
  public static final long INTERVAL_MS = 100;

  /** Older work leaves the window, or a few slow transactions would keep out all the fast ones. */
  private static final int TRACKED_INTERVAL_COUNT = 10;

  /** An overload has ended once nothing was refused for this long. */
  public static final long HISTORY_MS = TRACKED_INTERVAL_COUNT * INTERVAL_MS;

  public static final int MIN_LIMIT = 64;

  /** Without congestion, a burst of this size never waits. */
  private static final int IDLE_LIMIT = 8 * MIN_LIMIT;

  /** A pause, a failover or a burst that is shorter than this refuses nothing. */
  private static final long BURST_TOLERANCE_MS = 500;

  /** The longest wait once the overload has lasted, when a queue only adds latency. */
  private static final long OVERLOAD_WAIT_MS = 20;

  /**
   * In an overload the limit is about right, and delays follow its changes several intervals late.
   */
  private static final double OVERLOAD_GAIN = 0.25;

  /** The owner of a window. */
  public interface Listener<T> {
    /** Returns the congestion level since the previous call. */
    double takeCongestionLevel();

    /** Starts the work, which is in flight until {@link #recordEnd} is called with its start. */
    void startRequest(T request, long waitMs);

    void refuseRequest(T request);
  }

  private record Waiter<T>(T request, long arrivalMs) {}

  private final Listener<T> listener;
  private final ArrayDeque<Waiter<T>> waiters = new ArrayDeque<>();

  /** The work in flight, by the number of intervals since it started. */
  private final int[] inFlightCountsByAge = new int[TRACKED_INTERVAL_COUNT];

  private long intervalIndex;
  private int inFlightCount;
  private int peakInFlightCount;
  private int limit = IDLE_LIMIT;
  private long backlogCount;
  private boolean isGrowingQuickly = true;
  private long congestedMs;
  private long overloadEndMs = Long.MIN_VALUE;

  public AdmissionWindow(Listener<T> listener, long nowMs) {
    this.listener = listener;
    intervalIndex = nowMs / INTERVAL_MS;
  }

  /** Queues {@code request} for the next {@link #serveRequests}. */
  public void addRequest(T request, long nowMs) {
    waiters.add(new Waiter<>(request, nowMs));
  }

  /** Refuses the requests that have waited too long, and starts as many others as fit. */
  public void serveRequests(long nowMs) {
    if (nowMs / INTERVAL_MS > intervalIndex) {
      adjustLimit(nowMs < overloadEndMs);
      advanceToInterval(nowMs / INTERVAL_MS);
    }
    while (!waiters.isEmpty() && inFlightCount < limit + backlogCount) {
      Waiter<T> waiter = waiters.remove();
      recordStart(nowMs);
      listener.startRequest(waiter.request(), nowMs - waiter.arrivalMs());
    }
    while (!waiters.isEmpty() && nowMs - waiters.element().arrivalMs() >= getMaxWaitMs(nowMs)) {
      overloadEndMs = nowMs + HISTORY_MS;
      listener.refuseRequest(waiters.remove().request());
    }
  }

  /**
   * Sets the number of requests that an outage has delayed. They fit in addition to the limit,
   * which congestion would otherwise reduce just when the most work is due.
   */
  public void setBacklogCount(long backlogCount) {
    this.backlogCount = backlogCount;
  }

  /** Counts work that started without this window, such as under an earlier leader. */
  public void recordStart(long startMs) {
    changeInFlightCount(startMs, 1);
    peakInFlightCount = Math.max(peakInFlightCount, inFlightCount);
  }

  public void recordEnd(long startMs) {
    changeInFlightCount(startMs, -1);
  }

  /** Removes and returns the waiting requests. */
  public List<T> removeRequests() {
    List<T> requests = waiters.stream().map(Waiter::request).toList();
    waiters.clear();
    return requests;
  }

  public int getWaiterCount() {
    return waiters.size();
  }

  public int getLimit() {
    return limit;
  }

  private long getMaxWaitMs(long nowMs) {
    if (backlogCount > limit) {
      return HISTORY_MS; // By then the backlog has left the window.
    }
    if (nowMs < overloadEndMs) {
      return OVERLOAD_WAIT_MS;
    }
    return isGrowingQuickly ? HISTORY_MS : BURST_TOLERANCE_MS;
  }

  /** Scales what is in flight and not the limit, which therefore never runs far ahead of it. */
  private void adjustLimit(boolean isOverloaded) {
    double gain = isOverloaded ? OVERLOAD_GAIN : 1;
    double level = listener.takeCongestionLevel();
    isGrowingQuickly = level < CongestionMeter.TARGET_LEVEL / 2;
    double factor = Math.pow(2, gain * (1 - level / CongestionMeter.TARGET_LEVEL));
    congestedMs = factor < 1 ? congestedMs + INTERVAL_MS : 0;
    long usedCount = peakInFlightCount - backlogCount;
    if (factor >= 1) {
      limit = Math.max(limit, Math.min(IDLE_LIMIT, (int) (factor * limit)));
      limit = Math.max(limit, (int) (factor * usedCount));
    } else if (isOverloaded || congestedMs >= BURST_TOLERANCE_MS / 2) {
      // Shrinking for a mere pause would block new work until enough slow work has left the window.
      limit = Math.max(MIN_LIMIT, (int) (factor * Math.min(limit, usedCount)));
    }
  }

  private void advanceToInterval(long nextIndex) {
    int shift = (int) Math.min(nextIndex - intervalIndex, TRACKED_INTERVAL_COUNT);
    System.arraycopy(
        inFlightCountsByAge, 0, inFlightCountsByAge, shift, TRACKED_INTERVAL_COUNT - shift);
    Arrays.fill(inFlightCountsByAge, 0, shift, 0);
    intervalIndex = nextIndex;
    inFlightCount = Arrays.stream(inFlightCountsByAge).sum();
    peakInFlightCount = inFlightCount;
  }

  private void changeInFlightCount(long startMs, int change) {
    long age = Math.max(0, intervalIndex - startMs / INTERVAL_MS);
    if (age < TRACKED_INTERVAL_COUNT) {
      inFlightCountsByAge[(int) age] += change;
      inFlightCount += change;
    }
  }
}
