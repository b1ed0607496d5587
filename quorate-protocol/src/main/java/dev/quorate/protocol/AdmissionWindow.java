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
 * journal/decisions/runtime/overload.md.
 *
 * @param <T> a request to start work
 */
public final class AdmissionWindow<T> {
  public static final long INTERVAL_MS = 100;

  /**
   * Older work leaves the window, or a few slow transactions would keep out all the fast ones. An
   * overload has ended once nothing was refused for as long.
   */
  public static final long HISTORY_MS = 1_000;

  private static final int TRACKED_INTERVAL_COUNT = (int) (HISTORY_MS / INTERVAL_MS);

  public static final int MIN_LIMIT = 64;

  /** Without congestion, a burst of this size never waits. */
  public static final int IDLE_LIMIT = 512;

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
  private int minLimit = MIN_LIMIT;
  private int idleLimit = IDLE_LIMIT;
  private int limit = IDLE_LIMIT;
  private long backlogCount;
  private long congestedMs;
  private long overloadEndMs = Long.MIN_VALUE;

  public AdmissionWindow(Listener<T> listener, long nowMs) {
    this.listener = listener;
    intervalIndex = nowMs / INTERVAL_MS;
  }

  /** Returns a factor from 2 without congestion, through 1 at the target, to 0.5. */
  public static double computeGrowthFactor(double congestionLevel) {
    return Math.pow(2, 1 - congestionLevel / CongestionMeter.TARGET_LEVEL);
  }

  /** Queues {@code request} for the next {@link #serveRequests}. */
  public void addRequest(T request, long nowMs) {
    waiters.add(new Waiter<>(request, nowMs));
  }

  /** Refuses the requests that have waited too long, and starts as many others as fit. */
  public void serveRequests(long nowMs) {
    if (nowMs / INTERVAL_MS > intervalIndex) {
      adjustLimit(nowMs);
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

  /** Replaces {@link #MIN_LIMIT} and {@link #IDLE_LIMIT}. */
  public void setBounds(int newMinLimit, int newIdleLimit) {
    limit = limit == idleLimit ? newIdleLimit : limit;
    minLimit = newMinLimit;
    idleLimit = newIdleLimit;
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

  /** Returns whether a request was refused within {@link #HISTORY_MS} before {@code nowMs}. */
  public boolean isOverloaded(long nowMs) {
    return nowMs < overloadEndMs;
  }

  public int getLimit() {
    return limit;
  }

  public int getMinLimit() {
    return minLimit;
  }

  private long getMaxWaitMs(long nowMs) {
    if (backlogCount >= limit) {
      return HISTORY_MS; // By then the backlog has left the window.
    }
    if (isOverloaded(nowMs)) {
      return OVERLOAD_WAIT_MS;
    }
    return congestedMs == 0 ? HISTORY_MS : Timeouts.FAILOVER_MS;
  }

  /** Scales what is in flight and not the limit, which therefore never runs far ahead of it. */
  private void adjustLimit(long nowMs) {
    boolean isOverloaded = isOverloaded(nowMs);
    double gain = isOverloaded ? OVERLOAD_GAIN : 1;
    double level = listener.takeCongestionLevel();
    double factor = Math.pow(computeGrowthFactor(level), gain);
    // One long interval is a pause, but a loop that stays this late must not need three to react.
    long elapsedMs =
        congestedMs == 0 ? INTERVAL_MS : (nowMs / INTERVAL_MS - intervalIndex) * INTERVAL_MS;
    congestedMs = factor < 1 ? congestedMs + elapsedMs : 0;
    long usedCount = peakInFlightCount - backlogCount;
    if (factor >= 1) {
      // In an overload, the excess of long work over the limit must not undo a reduction.
      long baseCount = isOverloaded ? Math.min(limit, usedCount) : usedCount;
      limit = Math.max(limit, Math.min(idleLimit, (int) Math.ceil(factor * limit)));
      limit = Math.max(limit, (int) Math.ceil(factor * baseCount));
    } else if (isOverloaded || congestedMs >= Timeouts.SILENCE_MS) {
      // Shrinking for a mere pause would block new work until enough slow work has left the window.
      limit = Math.max(minLimit, (int) (factor * Math.min(limit, usedCount)));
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
